package meshclient

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

const (
	// diagnosisInterval is the time before and between the requests for the cause of a pending change, and limits each.
	diagnosisInterval = time.Second
	// maxDescribedGroups bounds those requests, and the length of a message.
	maxDescribedGroups = 5
)

// listAwaitedGroups returns the groups that every ready registry owner in statuses awaits, if it awaits any.
// One owner alone may only just have sent its requests.
func listAwaitedGroups(statuses []StatusReply) (groups []topology.GroupID) {
	var awaited []uint32
	for _, status := range ListReady(statuses) {
		if reported := status.Response.AwaitedGroups; awaited == nil && len(reported) > 0 {
			awaited = slices.Clone(reported)
		} else if len(reported) > 0 {
			awaited = slices.DeleteFunc(awaited, func(group uint32) bool { return !slices.Contains(reported, group) })
		}
	}
	for _, group := range awaited {
		groups = append(groups, topology.GroupID(group))
	}
	return groups
}

// DescribeAwaitedGroups names the first AwaitedGroups, each with its owners that are not ready.
func (s *Status) DescribeAwaitedGroups() string {
	var descriptions []string
	for _, id := range s.AwaitedGroups[:min(len(s.AwaitedGroups), maxDescribedGroups)] {
		description := fmt.Sprintf("group %d", id)
		if group := s.FindGroup(id); group != nil && group.Health == Unavailable {
			description += " (not ready: " + strings.Join(group.ListUnready(), ", ") + ")"
		} else if group != nil {
			description += " (ready, so check its network to group 0)"
		}
		descriptions = append(descriptions, description)
	}
	if omittedCount := len(s.AwaitedGroups) - len(descriptions); omittedCount > 0 {
		descriptions = append(descriptions, fmt.Sprintf("%d more groups", omittedCount))
	}
	return strings.Join(descriptions, ", ")
}

// CallUntilStored is CallAny for a request that a registry owner answers only once every affected group
// has confirmed it. Its progress lines and its timeout name the groups that have not.
func CallUntilStored[Request, Response any](ctx context.Context, o *Observer, call method[Request, Response], request *Request) error {
	ctx, cancel := o.StartTimeout(ctx)
	defer cancel()
	var cause atomic.Pointer[string]
	caller := *o
	caller.ReportProgress = func(format string, arguments ...any) {
		if known := cause.Load(); known != nil {
			o.ReportProgress("Waiting: %s", *known)
		} else {
			o.ReportProgress(format, arguments...)
		}
	}
	go caller.followPendingCause(ctx, &cause)
	_, err := CallAny(ctx, &caller, o.ListOwners(topology.RegistryGroup), call, request)
	if known := cause.Load(); known != nil && err != nil && !IsPermanent(err) {
		return fmt.Errorf("%w: %s", context.Cause(ctx), *known)
	}
	return err
}

// followPendingCause keeps cause up to date until ctx ends. It is nil while no group is known to delay a change.
func (o *Observer) followPendingCause(ctx context.Context, cause *atomic.Pointer[string]) {
	for {
		select {
		case <-time.After(diagnosisInterval):
		case <-ctx.Done():
			return
		}
		latest := o.fetchPendingCause(ctx)
		if ctx.Err() == nil { // A canceled call looks like a stopped node.
			cause.Store(latest)
		}
	}
}

func (o *Observer) fetchPendingCause(ctx context.Context) *string {
	fetchGroups := func(groups ...topology.GroupID) *Status {
		ctx, cancel := context.WithTimeout(ctx, diagnosisInterval)
		defer cancel()
		return o.SummarizeMesh(o.FetchStatuses(ctx, o.ListOwners(groups...)))
	}
	awaited := fetchGroups(topology.RegistryGroup).AwaitedGroups
	if len(awaited) == 0 {
		return nil
	}
	described := slices.Clone(awaited[:min(len(awaited), maxDescribedGroups)])
	status := fetchGroups(slices.DeleteFunc(described, func(group topology.GroupID) bool { return int(group) >= o.GetGroupCount() })...)
	status.AwaitedGroups = awaited
	return new("a change in the registry log is pending, and waits for a majority of " + status.DescribeAwaitedGroups())
}
