package journal

import (
	"encoding/json"
	"fmt"
	"os"
	"time"
)

// OrderTime is the part of an order's file that reports read.
type OrderTime struct {
	// NodeTime is the median of the nodes' clocks, which date the releases. The restore's ID is from the command's clock. Earlier releases omit it.
	NodeTime time.Time `json:"nodeTime,omitzero"`
}

// ReadLatestOrderTime returns the latest NodeTime among the orders, or the zero time.
func (j *Journal) ReadLatestOrderTime() (latest time.Time, err error) {
	paths, err := j.ListPaths(OrderSuffix)
	for _, path := range paths {
		var order OrderTime
		content, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(content, &order)
		}
		if err != nil {
			return latest, fmt.Errorf("read %s: %w", path, err)
		}
		if order.NodeTime.After(latest) {
			latest = order.NodeTime
		}
	}
	return latest, err
}
