package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/net/netutil"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/logging"
	"github.com/wilhaven/qcmesh/internal/node/api"
)

// The metrics port has no authentication, so these bound the requests to verifiers
// and the file descriptors that its callers can cause.
const (
	maxReadinessAge       = 500 * time.Millisecond
	maxMetricsConnections = 8
	metricsReadTimeout    = 2 * time.Second
)

// callMetrics counts calls by what the gateway's callers get.
type callMetrics struct {
	calls    *prometheus.CounterVec
	byReason map[certificate.Reason]prometheus.Counter
	rejected prometheus.Counter
	duration prometheus.Histogram
}

func newCallMetrics() *callMetrics {
	m := &callMetrics{
		calls: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "qcmesh_client_calls_total", Help: "Calls by their final outcome, after the client's retries.",
		}, []string{"verdict", "reason"}),
		byReason: make(map[certificate.Reason]prometheus.Counter),
		duration: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name:    "qcmesh_client_verdict_duration_seconds",
			Help:    "Time from a request's arrival to an acceptance or a refusal, with its retries.",
			Buckets: []float64{0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.02, 0.03, 0.05, 0.075, 0.1, 0.25, 0.5, 1, 2, 5},
		}),
	}
	m.rejected = m.calls.WithLabelValues("error", "rejected")
	for reason, verdict := range api.VerdictByReason {
		m.byReason[reason] = m.calls.WithLabelValues(verdict.String(), reason.String())
	}
	return m
}

func (m *callMetrics) observeResult(result *certificate.Result, duration time.Duration) {
	if counter, isKnown := m.byReason[result.Reason]; isKnown {
		counter.Inc()
	}
	if result.Verdict != certificate.VerdictHold {
		m.duration.Observe(duration.Seconds())
	}
}

// readinessCache shares one GetStatus among the probes and scrapes of maxReadinessAge.
type readinessCache struct {
	checkNow  func() error
	mutex     sync.Mutex
	checkedAt time.Time
	err       error
}

func (c *readinessCache) checkReadiness(context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.checkedAt) > maxReadinessAge {
		c.err = c.checkNow()
		c.checkedAt = time.Now()
	}
	return c.err
}

// serveMetrics closes listener as soon as ctx ends, so that a successor can have its port.
func serveMetrics(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) {
	server := &http.Server{
		Handler: handler, ReadTimeout: metricsReadTimeout, WriteTimeout: 3 * readTimeout, MaxHeaderBytes: 8 << 10,
		ErrorLog: logging.NewErrorLog(logger, "HTTP server error"),
	}
	server.SetKeepAlivesEnabled(false)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(netutil.LimitListener(listener, maxMetricsConnections)); !errors.Is(err, http.ErrServerClosed) {
		logger.Error("cannot serve metrics", "error", err)
	}
}

func newMetricsHandler(ctx context.Context, calls *callMetrics, reader *reader) http.Handler {
	readiness := &readinessCache{checkNow: func() error { return api.NewReadinessProbe(reader)(ctx) }}
	ready := prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "qcmesh_gateway_ready", Help: "1 if the gateway reaches a ready majority of at least one group, and has enough file descriptors.",
	}, func() float64 {
		if readiness.checkReadiness(ctx) != nil {
			return 0
		}
		return 1
	})
	return api.NewMetricsHandler(func(context.Context) error { return nil }, readiness.checkReadiness, calls.calls, calls.duration, ready)
}
