package node

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/rpc/transport"
)

type panickingHandler struct{ transport.Handler }

func (panickingHandler) HandleFrame([]byte) error { panic("test cause") }

func TestPanicOnAFrameIsLoggedAndClosesTheConnection(t *testing.T) {
	var log strings.Builder
	if (panicGuard{panickingHandler{}, slog.New(slog.NewJSONHandler(&log, nil)), "bank-7"}).HandleFrame(nil) == nil {
		t.Error("HandleFrame returned nil, expected an error that closes the connection")
	}
	for _, fragment := range []string{"test cause", "bank-7", "panickingHandler"} {
		if !strings.Contains(log.String(), fragment) {
			t.Errorf("the log lacks %q: %s", fragment, &log)
		}
	}
}
