package api

import (
	"context"
	"fmt"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/wilhaven/qcmesh/certificate"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// VerdictByReason has every reason, so that each counter is exported before its first event.
var VerdictByReason = map[certificate.Reason]certificate.Verdict{
	certificate.ReasonQuorumMet:        certificate.VerdictAccept,
	certificate.ReasonBelowThreshold:   certificate.VerdictRefuse,
	certificate.ReasonQuorumLost:       certificate.VerdictRefuse,
	certificate.ReasonSealed:           certificate.VerdictRefuse,
	certificate.ReasonNoMajority:       certificate.VerdictHold,
	certificate.ReasonUnknownCommittee: certificate.VerdictHold,
	certificate.ReasonEvidencePending:  certificate.VerdictHold,
	certificate.ReasonOverloaded:       certificate.VerdictHold,
	certificate.ReasonRollbackDetected: certificate.VerdictHold,
}

// Probe returns why a server fails a check, or nil.
type Probe func(context.Context) error

func (p Probe) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if err := p(r.Context()); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ok")
}

// StatusSource is the GetStatus method of a service.
type StatusSource interface {
	GetStatus(context.Context, *qcmeshv1.GetStatusRequest) (*qcmeshv1.GetStatusResponse, error)
}

// NewReadinessProbe returns a probe that passes while the status of source is ready.
func NewReadinessProbe(source StatusSource) Probe {
	return func(ctx context.Context) error {
		status, err := source.GetStatus(ctx, new(qcmeshv1.GetStatusRequest))
		if err == nil && !status.Ready {
			return fmt.Errorf("waiting for %s", status.WaitingFor)
		}
		return err
	}
}

// NewMetricsHandler serves /healthz, /readyz and /metrics, which also has the Go and process metrics.
func NewMetricsHandler(checkLiveness, checkReadiness Probe, metrics ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(metrics...)
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true}))
	mux.Handle("GET /healthz", checkLiveness)
	mux.Handle("GET /readyz", checkReadiness)
	return mux
}
