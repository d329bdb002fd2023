package precheck

import (
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// ForgerDuration is how long all requests of a caught identity are checked.
const ForgerDuration = 24 * time.Hour

const forgerVersion = 1

// forger is the stored value at index of host.SpaceForgers.
type forger struct {
	index              uint64
	client             string
	caughtAtUnixSecond uint64
}

func (f *forger) Code(c *codec.Coder) {
	codec.Version(c, forgerVersion)
	c.String(&f.client)
	codec.Uint(c, &f.caughtAtUnixSecond)
}

// forgerList has the identities that have sent an invalid signature as prechecked: at most one element per
// identity that the CA has issued. It affects no verdict, so no reply waits for its writes.
type forgerList struct {
	host     *host.Host
	byClient map[string]*forger
	count    uint64
	// unsaved is in the order of addClient's calls, so that a crash leaves no gap in the stored indexes.
	unsaved []*forger
}

func loadForgerList(h *host.Host) *forgerList {
	l := &forgerList{host: h, byClient: make(map[string]*forger)}
	for ; ; l.count++ {
		loaded := &forger{index: l.count}
		if !h.Load(storage.Key{Space: host.SpaceForgers, Round: l.count}, loaded) {
			return l
		}
		l.byClient[loaded.client] = loaded
	}
}

func (l *forgerList) hasClient(client string) bool {
	found := l.byClient[client]
	return found != nil && l.host.Now.Sub(time.Unix(int64(found.caughtAtUnixSecond), 0)) < ForgerDuration
}

// addClient does not access the store, because the caller may hold a record that aliases the store's buffer.
func (l *forgerList) addClient(client string) {
	added := l.byClient[client]
	if added == nil {
		added = &forger{index: l.count, client: strings.Clone(client)}
		l.byClient[added.client] = added
		l.count++
	}
	added.caughtAtUnixSecond = uint64(l.host.Now.Unix())
	l.unsaved = append(l.unsaved, added)
}

func (l *forgerList) saveClients() {
	for _, added := range l.unsaved {
		l.host.PutUnreported(storage.Key{Space: host.SpaceForgers, Round: added.index}, 0, added)
	}
	l.unsaved = nil
}

func (l *forgerList) countClients() (count int) {
	for client := range l.byClient {
		if l.hasClient(client) {
			count++
		}
	}
	return count
}
