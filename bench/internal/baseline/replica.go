package baseline

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/bench/internal/frame"
)

// usageCounters is the reply to a usage request.
type usageCounters struct{ CPUNanoseconds, SyncCount uint64 }

type acknowledgement struct {
	conn *frame.Conn
	id   uint64
}

// commitGroup holds the records that share one fdatasync.
type commitGroup struct {
	records          []byte
	acknowledgements []acknowledgement
}

type replica struct {
	log        *os.File
	hasRecords chan struct{}
	syncCount  atomic.Uint64

	mutex sync.Mutex
	open  commitGroup
}

// ServeReplica writes the records that arrive on address to a new file at
// logPath, until ctx ends. It first fills the file with prewriteMiB of zeros.
func ServeReplica(ctx context.Context, address, logPath string, prewriteMiB int) error {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	// Page-sized writes: after larger ones the kernel would write back a large
	// folio for each small record.
	page := make([]byte, os.Getpagesize())
	for offset := 0; offset < prewriteMiB<<20; offset += len(page) {
		if _, err := log.WriteAt(page, int64(offset)); err != nil {
			return err
		}
	}
	if err := log.Sync(); err != nil {
		return err
	}
	r := &replica{log: log, hasRecords: make(chan struct{}, 1)}
	workers, ctx := errgroup.WithContext(ctx)
	workers.Go(func() error { return r.commitGroups(ctx) })
	workers.Go(func() error { return frame.Serve(ctx, address, r.newHandler) })
	return workers.Wait()
}

func (r *replica) newHandler(conn *frame.Conn) frame.Handler {
	return func(id uint64, record []byte) error {
		if id == usageRequestID {
			return r.sendUsage(conn)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.open.records = append(r.open.records, record...)
		if r.open.acknowledgements = append(r.open.acknowledgements, acknowledgement{conn, id}); len(r.open.acknowledgements) == 1 {
			r.hasRecords <- struct{}{}
		}
		return nil
	}
}

// commitGroups syncs whatever arrived during the previous sync, without a delay.
func (r *replica) commitGroups(ctx context.Context) error {
	var group commitGroup
	for {
		select {
		case <-r.hasRecords:
		case <-ctx.Done():
			return ctx.Err()
		}
		r.mutex.Lock()
		group, r.open = r.open, commitGroup{group.records[:0], group.acknowledgements[:0]}
		r.mutex.Unlock()
		if _, err := r.log.Write(group.records); err != nil {
			return err
		}
		if err := syscall.Fdatasync(int(r.log.Fd())); err != nil {
			return fmt.Errorf("fdatasync %s: %w", r.log.Name(), err)
		}
		r.syncCount.Add(1)
		for _, a := range group.acknowledgements {
			a.conn.Send(a.id, nil)
		}
	}
}

func (r *replica) sendUsage(conn *frame.Conn) error {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return fmt.Errorf("getrusage: %w", err)
	}
	payload, err := binary.Append(nil, binary.LittleEndian, usageCounters{uint64(usage.Utime.Nano() + usage.Stime.Nano()), r.syncCount.Load()})
	if err == nil {
		conn.Send(usageRequestID, payload)
	}
	return err
}
