package gateway

import (
	"context"
	"log/slog"
	"time"

	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

const revocationCheckInterval = 5 * time.Second

// logRevocationErrors logs each new error of the revocation file until ctx ends.
func logRevocationErrors(ctx context.Context, revocations *credentials.RevocationWatcher, logger *slog.Logger) {
	var loggedError string
	for ticks := time.Tick(revocationCheckInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		if err := revocations.Reload(); err == nil {
			loggedError = ""
		} else if err.Error() != loggedError {
			loggedError = err.Error()
			logger.Error("cannot read the revoked nodes; only the earlier revocations apply", "error", err)
		}
	}
}
