package api

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"

	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

const (
	healthWatchProcedure = "/" + grpchealth.HealthV1ServiceName + "/Watch"
	healthPollInterval   = 500 * time.Millisecond
)

// statusServiceUnknown is SERVICE_UNKNOWN, for which package grpchealth has no constant.
const statusServiceUnknown grpchealth.Status = 3

// addHealthService makes mux report SERVING for serviceNames while GetStatus of service reports ready.
func addHealthService(mux *http.ServeMux, service qcmeshv1connect.VerifierServiceHandler, serviceNames []string, options connect.HandlerOption) {
	checker := healthChecker{service, serviceNames}
	mux.Handle(grpchealth.NewHandler(checker, options))
	_, watchHandler := grpchealth.NewHandler(healthWatcher{checker}, options)
	mux.Handle(healthWatchProcedure, watchHandler)
}

type healthChecker struct {
	service      qcmeshv1connect.VerifierServiceHandler
	serviceNames []string
}

func (h healthChecker) Check(ctx context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && !slices.Contains(h.serviceNames, request.Service) {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("service %.100q is unknown, expected one of %v", request.Service, h.serviceNames))
	}
	if status, err := h.service.GetStatus(ctx, new(qcmeshv1.GetStatusRequest)); err != nil || !status.Ready {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil //nolint:nilerr // The status reports the error.
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}

// healthWatcher serves Watch, whose stream must stay open for an unknown service.
type healthWatcher struct{ checker healthChecker }

var _ grpchealth.Watcher = healthWatcher{}

func (h healthWatcher) Check(ctx context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	response, err := h.checker.Check(ctx, request)
	if connect.CodeOf(err) == connect.CodeNotFound {
		return &grpchealth.CheckResponse{Status: statusServiceUnknown}, nil
	}
	return response, err
}

// Watch makes the handler repeat Check. The handler sends only changed statuses.
func (healthWatcher) Watch(_ context.Context, _ *grpchealth.CheckRequest, onChange func()) (stop func(), err error) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for ticks := time.Tick(healthPollInterval); ; {
			select {
			case <-ticks:
				onChange()
			case <-ctx.Done():
				return
			}
		}
	}()
	return cancel, nil
}
