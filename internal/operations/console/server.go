package console

import (
	"context"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/endpoint"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
)

//go:embed web
var embeddedFiles embed.FS

const (
	readTimeout    = 10 * time.Second
	idleTimeout    = time.Minute
	maxHeaderBytes = 64 << 10
)

// securityHeaders let a page load only this server's files. Trusted Types make the browser reject any string that a script assigns as HTML.
var securityHeaders = map[string]string{
	"Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'",
	"Cache-Control":                "no-store",
	"Cross-Origin-Opener-Policy":   "same-origin",
	"Cross-Origin-Resource-Policy": "same-origin",
	"Referrer-Policy":              "no-referrer",
	"X-Content-Type-Options":       "nosniff",
}

var (
	errNoData     = errors.New("the console has not read this data from the mesh yet")
	errBadRequest = errors.New("invalid parameter")
)

// Listen listens on address, which must be a loopback HOST:PORT.
func Listen(address string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || port == "" {
		return nil, fmt.Errorf("listen address is %q, expected a loopback HOST:PORT such as localhost:8080", address)
	}
	ip, isLoopback := endpoint.ParseLoopbackHost(host)
	if !isLoopback {
		return nil, fmt.Errorf("listen host is %q, expected localhost or a loopback IP address: the console has no TLS, so reach it from another machine with `ssh -L`", host)
	}
	return net.Listen("tcp", net.JoinHostPort(ip.String(), port))
}

// FormatURL returns the address of the first page. The token is in the path, because a browser would send a cookie to every port of the host.
func FormatURL(address net.Addr, token string) string {
	return (&url.URL{Scheme: "http", Host: address.String(), Path: "/" + token + "/"}).String()
}

// Serve answers the requests that have token, until ctx ends.
func (c *Console) Serve(ctx context.Context, listener net.Listener, token string) error {
	server := &http.Server{Handler: c.newHandler(token), ReadTimeout: readTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (c *Console) newHandler(token string) http.Handler {
	routes := http.StripPrefix("/"+token, c.newRoutes())
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for name, value := range securityHeaders {
			w.Header().Set(name, value)
		}
		// Any port is valid, for a tunnel. Another host name means that a foreign site has pointed its name at this machine.
		_, isLoopback := endpoint.ParseLoopbackHost((&url.URL{Host: r.Host}).Hostname())
		presented, _, hasSlash := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		switch {
		case !isLoopback:
			http.Error(w, fmt.Sprintf("Host is %q, expected localhost or a loopback IP address", r.Host), http.StatusMisdirectedRequest)
		case subtle.ConstantTimeCompare([]byte(presented), []byte(token)) != 1:
			http.Error(w, "The URL lacks this console's token. Open the URL that `qcmesh console` printed; it changes at each start.", http.StatusForbidden)
		case !hasSlash:
			http.Redirect(w, r, "/"+token+"/", http.StatusFound)
		default:
			routes.ServeHTTP(w, r)
		}
	})
}

func (c *Console) newRoutes() http.Handler {
	files, err := fs.Sub(embeddedFiles, "web")
	if err != nil {
		panic(err)
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.Handle("GET /api/summary", jsonHandler(func(url.Values) (any, error) { return c.buildSummary(time.Now()), nil }))
	mux.Handle("GET /api/mesh", jsonHandler(func(url.Values) (any, error) {
		if snapshot := c.mesh.Load(); snapshot != nil {
			return snapshot, nil
		}
		return nil, errNoData
	}))
	mux.Handle("GET /api/committees", newTableHandler(c, func(x *registryIndex) *table[reports.Committee] { return &x.committees }))
	mux.Handle("GET /api/proofs", newTableHandler(c, func(x *registryIndex) *table[reports.SignerProof] { return &x.proofs }))
	mux.Handle("GET /api/revocations", newTableHandler(c, func(x *registryIndex) *table[*lineageRow] { return &x.revocations }))
	mux.Handle("GET /api/lineage", newTableHandler(c, func(x *registryIndex) *table[*lineageRow] { return &x.lineage }))
	mux.Handle("GET /api/signer", c.newRegistryHandler(func(index *registryIndex, query url.Values) (any, error) {
		signerOffset, signerErr := parseOffset(query, "signerOffset")
		epochOffset, epochErr := parseOffset(query, "epochOffset")
		if err := errors.Join(signerErr, epochErr); err != nil {
			return nil, err
		}
		return index.describeLineage(query.Get("id"), signerOffset, epochOffset)
	}))
	mux.Handle("GET /api/committee", c.newRegistryHandler(func(index *registryIndex, query url.Values) (any, error) {
		epoch, err := strconv.ParseUint(query.Get("epoch"), 10, 64)
		if err != nil {
			return nil, fmt.Errorf("%w: epoch is %q, expected an unsigned integer", errBadRequest, query.Get("epoch"))
		}
		return index.describeCommittee(meshclient.EpochName{Committee: query.Get("name"), Epoch: epoch})
	}))
	return mux
}

// jsonHandler returns the response to a query. An error other than errNoData and errBadRequest means an unknown name.
type jsonHandler func(query url.Values) (any, error)

func (h jsonHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch response, err := h(r.URL.Query()); {
	case errors.Is(err, errNoData):
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	case errors.Is(err, errBadRequest):
		http.Error(w, err.Error(), http.StatusBadRequest)
	case err != nil:
		http.Error(w, err.Error(), http.StatusNotFound)
	default:
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(response) // It fails only if the viewer has disconnected.
	}
}

func (c *Console) newRegistryHandler(respond func(*registryIndex, url.Values) (any, error)) jsonHandler {
	return func(query url.Values) (any, error) {
		snapshot := c.registry.Load()
		if snapshot == nil || snapshot.index == nil {
			return nil, errNoData
		}
		return respond(snapshot.index, query)
	}
}

func newTableHandler[Row any](c *Console, getTable func(*registryIndex) *table[Row]) jsonHandler {
	return c.newRegistryHandler(func(index *registryIndex, query url.Values) (any, error) {
		offset, err := parseOffset(query, "offset")
		if err != nil {
			return nil, err
		}
		return getTable(index).search(tableQuery{query.Get("filter"), query.Get("state"), offset}), nil
	})
}

func parseOffset(query url.Values, name string) (int, error) {
	if query.Get(name) == "" {
		return 0, nil
	}
	offset, err := strconv.ParseUint(query.Get(name), 10, 31)
	if err != nil {
		return 0, fmt.Errorf("%w: %s is %q, expected an integer from 0 to 2147483647", errBadRequest, name, query.Get(name))
	}
	return int(offset), nil
}
