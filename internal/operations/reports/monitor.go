package reports

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// reopenInterval is how often a Monitor reads the mesh directory again, for renewed certificates.
const reopenInterval = 5 * time.Minute

var errNoRegistryMajority = errors.New("group 0 has no ready majority")

// Survey is one round of status requests. Its Status has no RegistrySummary.
type Survey struct {
	Mesh   string
	Status *meshclient.Status
	// Counters has the nodes that answered, by ID.
	Counters map[string]Counters
}

// Counters are the answers that a node has given since its process started.
type Counters struct {
	BootID     uint64
	ReceivedAt time.Time
	Reasons    []*qcmeshv1.ReasonCount
}

// Monitor reads a mesh repeatedly, and follows its addresses and the files of its directory.
// One goroutine may call FetchSurvey while another calls FetchRegistry.
type Monitor struct {
	meshDirectory string
	options       meshclient.Options
	latest        atomic.Pointer[surveyResult]
	// cancelUpdate ends the latest majority read of the registry.
	cancelUpdate atomic.Pointer[context.CancelCauseFunc]

	// These belong to FetchSurvey.
	surveyor         *admin.Admin
	surveyorOpenedAt time.Time

	// These belong to FetchRegistry. Unlike surveyor, reader has ruled out revoked nodes, as of address book readerBookVersion.
	reader            *admin.Admin
	readerOpenedAt    time.Time
	readerBookVersion uint64
	state             *registry.State
	view              *admin.RegistryView
	// finalCheckpoint is that of view if it is from a majority and has no pending proof, so that only a new entry or proof outdates it.
	finalCheckpoint *registry.Checkpoint
}

type surveyResult struct {
	admin   *admin.Admin
	replies []meshclient.StatusReply
	status  *meshclient.Status
}

// withObserver returns a copy of a that has the addresses and the connections of observer.
func withObserver(a *admin.Admin, observer *meshclient.Observer) *admin.Admin {
	copied := a.Clone()
	copied.Observer = *observer
	return copied
}

// OpenMonitor works with any identity. Without an admin directory, a node must answer.
func OpenMonitor(ctx context.Context, meshDirectory string, options meshclient.Options) (*Monitor, error) {
	surveyor, err := admin.OpenStatusReader(ctx, meshDirectory, options)
	if err != nil {
		return nil, err
	}
	return &Monitor{meshDirectory: meshDirectory, options: options, surveyor: surveyor, surveyorOpenedAt: time.Now()}, nil
}

// FetchSurvey sends one request to each node.
func (m *Monitor) FetchSurvey(ctx context.Context) *Survey {
	if time.Since(m.surveyorOpenedAt) > reopenInterval {
		m.reopenSurveyor(ctx)
	}
	current, replies, err := m.surveyor.SurveyMesh(ctx)
	m.surveyor = withObserver(m.surveyor, current)
	survey := &Survey{Mesh: m.surveyor.GetMeshName(), Status: current.SummarizeMesh(replies), Counters: map[string]Counters{}}
	if survey.Status.Notes = current.ListRollbackNotes(replies); err != nil {
		survey.Status.AddressBookError = err.Error()
	}
	for _, reply := range replies {
		if reply.Err == nil {
			survey.Counters[reply.Node.String()] = Counters{reply.Response.BootId, reply.ReceivedAt, reply.Response.Usage.GetReasonCounts()}
		}
	}
	m.latest.Store(&surveyResult{m.surveyor, replies, survey.Status})
	if cancel := m.cancelUpdate.Load(); cancel != nil && !survey.Status.HasMajority(topology.RegistryGroup) {
		(*cancel)(errNoRegistryMajority)
	}
	return survey
}

func (m *Monitor) reopenSurveyor(ctx context.Context) {
	m.surveyorOpenedAt = time.Now()
	opened, err := admin.OpenStatusReader(ctx, m.meshDirectory, m.options)
	if err != nil {
		m.options.ReportProgress("warning: the earlier files stay in use: %v", err)
		return
	}
	m.surveyor.Close()
	m.surveyor = opened
}

// FetchRegistry returns the registry, and an error unless a majority of the registry group has just confirmed it.
// With an error, the view is the last one, or one node's, or nil. While nothing changes, it returns the same
// view, which the Monitor never reads or modifies. A FetchSurvey must have returned before the first call.
func (m *Monitor) FetchRegistry(ctx context.Context) (*admin.RegistryView, error) {
	latest := m.latest.Load()
	if latest.status.HasMajority(topology.RegistryGroup) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		m.cancelUpdate.Store(&cancel)
		if err := m.updateView(ctx, latest); err != nil {
			return m.view, cmp.Or(context.Cause(ctx), err)
		}
		return m.view, nil
	}
	if m.view == nil {
		available, err := latest.admin.FetchAvailableLog(ctx, latest.replies, latest.admin.FetchState)
		if err != nil {
			return nil, err
		}
		if available.State != nil {
			if m.view, err = admin.NewRegistryView(available.State, admin.ListLoggedProofs(available.State)); err != nil {
				return nil, err
			}
		}
	}
	return m.view, errNoRegistryMajority
}

func (m *Monitor) updateView(ctx context.Context, latest *surveyResult) (err error) {
	if time.Since(m.readerOpenedAt) > reopenInterval || m.readerBookVersion != latest.admin.Addresses.Version {
		observer, err := admin.OpenObserver(ctx, m.meshDirectory, m.options)
		if err != nil {
			return err
		}
		if m.reader != nil {
			m.reader.Close()
		}
		m.reader, m.readerOpenedAt, m.readerBookVersion = withObserver(latest.admin, observer), time.Now(), latest.admin.Addresses.Version
	}
	if err := m.syncState(ctx); err != nil {
		return err
	}
	if m.finalCheckpoint != nil && *m.finalCheckpoint == m.state.Checkpoint() && latest.status.PendingEvidenceCount == 0 {
		return nil
	}
	view, err := m.reader.FetchRegistryViewWith(ctx, func(ctx context.Context) (*registry.State, error) {
		if err := m.syncState(ctx); err != nil {
			return nil, err
		}
		return registry.LoadSnapshot(m.reader.Mesh.Genesis, m.state.AppendSnapshot(nil))
	})
	if err != nil {
		return err
	}
	m.view, m.finalCheckpoint = view, new(view.Checkpoint())
	if slices.ContainsFunc(view.Proofs, func(proof *qcmeshv1.Evidence) bool {
		return proof.State != qcmeshv1.EvidenceState_EVIDENCE_STATE_STORED
	}) {
		m.finalCheckpoint = nil
	}
	return nil
}

// syncState reads only the new entries. After a failure it starts over, because a restore may have replaced the log.
func (m *Monitor) syncState(ctx context.Context) (err error) {
	if m.state == nil {
		m.state, err = m.reader.FetchState(ctx)
	} else {
		err = m.reader.SyncRegistry(ctx, m.state)
	}
	if err != nil {
		m.state = nil
	}
	return err
}
