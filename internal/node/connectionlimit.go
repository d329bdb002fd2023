package node

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/internal/node/api"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

const (
	// memoryPerConnection is the resident size of a Go client's connection, with the garbage
	// collector's headroom, and a third more for the rest of the process.
	memoryPerConnection = 24 << 10
	// refusalTimeout is the time for a refused client to read the reason.
	refusalTimeout = 2 * time.Second
	// refusalReportPeriod is how long the status shows a refusal.
	refusalReportPeriod = 5 * time.Minute
)

// connectionLimit is the number of connections that clients may have together.
type connectionLimit struct {
	count int
	// cause names the resource that count follows from.
	cause string
}

// chooseConnectionLimit takes a result of api.GetConnectionLimit.
func chooseConnectionLimit(descriptorShare int, memoryBytes uint64) connectionLimit {
	if count := max(int(memoryBytes/memoryPerConnection), 1); descriptorShare == 0 || count < descriptorShare {
		return connectionLimit{count, fmt.Sprintf("one per %d KiB of its %d MiB of memory", memoryPerConnection>>10, memoryBytes>>20)}
	}
	return connectionLimit{descriptorShare, "three quarters of its file descriptors"}
}

// refusalRecord has the refusals of identities without any connection. The others have only exceeded their own share.
type refusalRecord struct {
	count  atomic.Uint64
	latest atomic.Pointer[refusal]
}

type refusal struct {
	time   time.Time
	reason string
}

// getRecentReason returns "" if no client was refused within refusalReportPeriod.
func (r *refusalRecord) getRecentReason() string {
	if latest := r.latest.Load(); latest != nil && time.Since(latest.time) < refusalReportPeriod {
		return latest.reason
	}
	return ""
}

// admitConnection adds an authenticated connection to the table. If that does not fit, the result says why, and the
// caller must only send that reason. The connection then counts toward the API port's reserve, and closes after refusalTimeout.
func (s *server) admitConnection(added *api.TrackedConnection) (refusal error) {
	if s.connections.TryAddConnection(added) {
		return nil
	}
	s.connections.AddConnection(&api.TrackedConnection{Conn: added.Conn, Account: s.refusedAccount, MaxIdle: math.MaxInt, Close: added.Close})
	time.AfterFunc(refusalTimeout, added.Close)
	return s.recordRefusal(added)
}

func (s *server) recordRefusal(refused *api.TrackedConnection) error {
	account, resource := refused.Account, admission.Connections
	heldCount := account.GetHeld(admission.Connections)
	if refused.MemoryBytes > 0 && heldCount < account.GetShare(admission.Connections) {
		resource = admission.ConnectionMemory
	}
	if heldCount > 0 || credentials.FromName(account.Name).Role == credentials.RoleAdministrator {
		return account.DescribeDenial(resource)
	}
	reason := fmt.Sprintf("its limit of %d client connections, %s, is reached", s.connectionLimit.count, s.connectionLimit.cause)
	if resource == admission.ConnectionMemory {
		reason = "its memory for HTTP connections is in use, and none of them is idle"
	}
	s.refusals.count.Add(1)
	s.refusals.latest.Store(&refusal{time.Now(), reason})
	s.logger.Warn("refused a client", "identity", account.Name, "reason", reason)
	return errors.New(reason)
}
