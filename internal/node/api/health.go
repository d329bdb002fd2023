package api

import (
	"context"
	"fmt"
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

// healthChecker reports SERVING when GetStatus reports ready, as /readyz does.
type healthChecker struct {
	service      qcmeshv1connect.VerifierServiceHandler
	serviceNames []string
}

var _ grpchealth.Watcher = (*healthChecker)(nil)

func (h *healthChecker) Check(ctx context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && !slices.Contains(h.serviceNames, request.Service) {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("service %.100q is unknown, expected one of %v", request.Service, h.serviceNames))
	}
	response := &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}
	if status, err := h.service.GetStatus(ctx, new(qcmeshv1.GetStatusRequest)); err == nil && status.Ready {
		response.Status = grpchealth.StatusServing
	}
	return response, nil
}

// Watch makes the handler repeat Check. The handler sends only changed statuses.
func (*healthChecker) Watch(_ context.Context, _ *grpchealth.CheckRequest, onChange func()) (stop func(), err error) {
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
