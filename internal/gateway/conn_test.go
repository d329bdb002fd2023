package gateway

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// pipeListener accepts any number of connections.
type pipeListener struct{ net.Listener }

func (pipeListener) Accept() (net.Conn, error) {
	conn, _ := net.Pipe()
	return pipeSocket{conn}, nil
}

func (pipeListener) Close() error { return nil }

type pipeSocket struct{ net.Conn }

func (pipeSocket) Read(buffer []byte) (int, error) { return copy(buffer, "P"), nil }

func (pipeSocket) CloseWrite() error { return nil }

func TestBurstOfConnectionsWaitsAndReplacesOnlyAbandonedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connectionLimit = 2048
		_, listener := newServer(http.NotFoundHandler(), pipeListener{}, new(activity))
		policy := admission.NewPolicy(admission.Config{}) // independent of the machine's descriptor limit
		listener.(*limitedListener).policy = policy
		accepted, failure := make(chan net.Conn, connectionLimit+2), make(chan error, 1)
		go func() {
			for range cap(accepted) {
				conn, err := listener.Accept()
				if err != nil {
					failure <- err
					return
				}
				t.Cleanup(func() { conn.Close() })
				accepted <- conn
			}
		}()
		time.Sleep(10 * minIdleTime)
		synctest.Wait() // a retry of Accept briefly holds one more connection
		require.Equal(t, "accepted connections", len(accepted), connectionLimit)
		require.Equal(t, "open connections", policy.GetAccount("(gateway)").GetHeld(admission.Connections), connectionLimit)

		_, err := (<-accepted).Read(make([]byte, 1))
		require.NoError(t, err)
		time.Sleep(minIdleTime / 2)
		require.Equal(t, "other connections while the first sends its request", len(accepted), connectionLimit-1)
		time.Sleep(minIdleTime)
		require.Equal(t, "other connections once the first has stalled", len(accepted), connectionLimit)
		require.NoError(t, listener.Close())
		require.Equal(t, "error of the waiting Accept", (<-failure).Error(), net.ErrClosed.Error())
	})
}

func TestResponseClosesItsConnectionOnlyWhileCallersWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var startWaiting func()
		server, listener := newServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			startWaiting()
			_, err := w.Write([]byte("{}"))
			require.NoError(t, err)
		}), pipeListener{}, new(activity))
		listener.(*limitedListener).policy = admission.NewPolicy(admission.Config{})
		caller, err := listener.Accept()
		require.NoError(t, err)
		defer caller.Close()
		getConnectionHeader := func() string {
			recorder := httptest.NewRecorder()
			server.Handler.ServeHTTP(recorder, httptest.NewRequestWithContext(server.ConnContext(t.Context(), caller), http.MethodPost, "/", nil))
			return recorder.Result().Header.Get("Connection")
		}
		startWaiting = func() {}
		require.Equal(t, "header below the limit", getConnectionHeader(), "")

		startWaiting = func() {
			go func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					t.Cleanup(func() { conn.Close() })
				}
			}()
			synctest.Wait()
		}
		header := getConnectionHeader()
		require.NoError(t, listener.Close())
		time.Sleep(2 * minIdleTime)
		require.Equal(t, "header if the limit is reached during the call", header, "close")

		startWaiting = func() {}
		require.Equal(t, "header once no caller waits", getConnectionHeader(), "")
	})
}
