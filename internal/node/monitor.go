package node

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const monitorInterval = time.Second

// monitor logs changes in the node's condition that no single request reports.
type monitor struct {
	server *server
	logger *slog.Logger

	// The values at the previous check.
	condition           credentials.Condition
	notAfter            time.Time
	trust               *credentials.Trust
	noMajorityHoldCount uint64
	isHolding           bool
}

// runMonitor checks the node once per monitorInterval until ctx ends.
func (s *server) runMonitor(ctx context.Context) {
	m := &monitor{server: s, logger: s.logger, notAfter: s.config.Credentials.NotAfter(), trust: s.config.Credentials.GetTrust()}
	for ticks := time.Tick(monitorInterval); ; {
		m.logCertificateChanges()
		m.enforceTrustChanges()
		m.logHoldChanges()
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func (m *monitor) logCertificateChanges() {
	tlsCredentials := m.server.config.Credentials
	condition, notAfter := tlsCredentials.Check(), tlsCredentials.NotAfter()
	isNew := func(err, previous error) bool { return err != nil && fmt.Sprint(err) != fmt.Sprint(previous) }
	switch {
	case isNew(condition.InUse, m.condition.InUse):
		m.logger.Error("the TLS certificate in use is unusable, so no client or peer can connect", "error", condition.InUse)
	case condition.InUse == nil && isNew(condition.Files, m.condition.Files):
		m.logger.Error("kept the previous TLS certificate, because the files are unusable; repair them before a restart", "error", condition.Files)
	case condition == credentials.Condition{} && (m.condition != credentials.Condition{} || !notAfter.Equal(m.notAfter)):
		m.logger.Info("loaded a usable TLS certificate", "notAfter", notAfter)
	}
	m.condition, m.notAfter = condition, notAfter
}

// logHoldChanges notices a lost majority sooner than the event loop's check of its peers,
// and also in other groups, but only while requests arrive.
func (m *monitor) logHoldChanges() {
	count := m.server.verdicts.counts[certificate.ReasonNoMajority].Load()
	isHolding := count > m.noMajorityHoldCount
	if isHolding && !m.isHolding {
		m.logger.Warn("holding requests, because no majority of their owners answered", "count", count-m.noMajorityHoldCount)
	}
	m.noMajorityHoldCount, m.isHolding = count, isHolding
}

// requireOwnHosts makes the node's credentials reject a certificate that is not valid
// for the addresses at which clients and peers dial it.
func requireOwnHosts(config *config.Node) {
	address := config.AddressBook.Find(config.ID)
	// An address without a port gives an empty host, for which no certificate is valid.
	apiHost, _, _ := net.SplitHostPort(address.API)
	peerHost, _, _ := net.SplitHostPort(address.Peer)
	config.Credentials.RequireHosts(apiHost, peerHost)
}

// describeCredentials adds condition to status. A node to which nobody can connect is not ready.
func describeCredentials(status *qcmeshv1.GetStatusResponse, condition credentials.Condition) {
	if condition.Files != nil {
		status.CertificateFileError = condition.Files.Error()
	}
	if condition.InUse != nil {
		status.Ready, status.WaitingFor = false, "a usable TLS certificate: "+condition.InUse.Error()
	}
}
