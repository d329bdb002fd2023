package admission

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitingIdentitiesTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPolicy(Config{ConnectionCount: 1})
		holder, granted := p.GetAccount("holder"), make(chan *Account)
		holder.Acquire(Connections, 1)
		for _, name := range []string{"bulk", "bulk", "bulk", "canceled", "single"} {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), map[bool]time.Duration{true: time.Second, false: time.Hour}[name == "canceled"])
				defer cancel()
				if p.GetAccount(name).WaitToAcquire(ctx, Connections, func(int, int) int { return 1 }) > 0 {
					granted <- p.GetAccount(name)
				}
			}()
			synctest.Wait()
		}
		time.Sleep(time.Minute)
		var order []string
		for range 4 {
			holder.Release(Connections, 1)
			holder = <-granted
			order = append(order, holder.Name)
		}
		if expected := []string{"bulk", "single", "bulk", "bulk"}; !slices.Equal(order, expected) {
			t.Errorf("the order is %v, expected %v", order, expected)
		}
	})
}
