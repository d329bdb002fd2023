package node

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

func decodeWithPanic(f *framedConnection) (err error) {
	defer f.recoverPanic(&err)
	panic("test cause")
}

func TestPanicOnAFrameIsLoggedAndClosesTheConnection(t *testing.T) {
	var log strings.Builder
	s := &server{logger: slog.New(slog.NewJSONHandler(&log, nil))}
	if decodeWithPanic(&framedConnection{server: s, caller: credentials.Identity{Name: "bank-7"}}) == nil {
		t.Error("decodeWithPanic returned nil, expected an error that closes the connection")
	}
	for _, fragment := range []string{"test cause", "bank-7", "decodeWithPanic"} {
		if !strings.Contains(log.String(), fragment) {
			t.Errorf("the log lacks %q: %s", fragment, &log)
		}
	}
}
