package console

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
)

// pageSize is the number of rows in a page of a table.
const pageSize = 50

// page is a part of the Total rows that match a query.
type page[Row any] struct {
	Rows   []Row `json:"rows"`
	Offset int   `json:"offset"`
	Limit  int   `json:"limit"`
	Total  int   `json:"total"`
}

// selectPage returns the last page for an offset beyond the end, since rows may have gone since the viewer chose it.
func selectPage[Row any](rows []Row, offset, limit int) page[Row] {
	if offset >= len(rows) {
		offset = max(len(rows)-1, 0) / limit * limit
	}
	return page[Row]{append([]Row{}, rows[offset:min(offset+limit, len(rows))]...), offset, limit, len(rows)}
}

// table is immutable once it is filled.
type table[Row any] struct {
	rows []Row
	// searchTexts has each row's names in lower case, and states each row's state.
	searchTexts, states []string
}

func (t *table[Row]) addRow(row Row, state string, names ...string) {
	t.rows, t.states, t.searchTexts = append(t.rows, row), append(t.states, state), append(t.searchTexts, strings.ToLower(strings.Join(names, "\n")))
}

// tableQuery selects the rows that have State, unless it is empty, and each word of Filter in one of their names.
type tableQuery struct {
	Filter, State string
	Offset        int
}

func (t *table[Row]) search(query tableQuery) page[Row] {
	words := strings.Fields(strings.ToLower(query.Filter))
	var matches []int
	for index, text := range t.searchTexts {
		if (query.State == "" || query.State == t.states[index]) && !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) }) {
			matches = append(matches, index)
		}
	}
	selected := selectPage(matches, query.Offset, pageSize)
	result := page[Row]{make([]Row, len(selected.Rows)), selected.Offset, selected.Limit, selected.Total}
	for position, index := range selected.Rows {
		result.Rows[position] = t.rows[index]
	}
	return result
}

// lineageRow describes a signer, or an ancestor without a key.
type lineageRow struct {
	ID          string                `json:"id"`
	PublicKey   string                `json:"publicKey,omitempty"`
	Status      reports.LineageStatus `json:"status"`
	RevokedID   string                `json:"revokedId,omitempty"`
	ParentCount int                   `json:"parentCount"`
	ChildCount  int                   `json:"childCount"`
}

type registryCounts struct {
	CommitteeCount     int `json:"committeeCount"`
	DisabledEpochCount int `json:"disabledEpochCount"`
	// OmittedEpochCount counts the old epochs that the table of committees lacks.
	OmittedEpochCount  int `json:"omittedEpochCount"`
	SignerCount        int `json:"signerCount"`
	RevokedSignerCount int `json:"revokedSignerCount"`
	ProofCount         int `json:"proofCount"`
}

// registryIndex has the tables of one registry view.
type registryIndex struct {
	// mutex guards view, which is not safe for concurrent readers. The other fields are immutable.
	mutex sync.Mutex
	view  *admin.RegistryView

	counts registryCounts
	// nodes is indexed by lineage.Node.
	nodes                []lineageRow
	committees           table[reports.Committee]
	proofs               table[reports.SignerProof]
	lineage, revocations table[*lineageRow]
}

func newRegistryIndex(view *admin.RegistryView) *registryIndex {
	index := &registryIndex{view: view}
	index.addCommittees()
	index.addLineage()
	for _, proof := range slices.Backward(reports.DescribeProofs(view)) {
		index.proofs.addRow(proof, "", proof.Signer, proof.Committee)
	}
	index.counts.ProofCount = len(index.proofs.rows)
	return index
}

// committeeRanks orders epochs by their need for attention.
var committeeRanks = map[reports.CommitteeState]int{reports.CommitteeDisabled: 0, reports.CommitteeActive: 1, reports.CommitteeSealed: 2}

func (x *registryIndex) addCommittees() {
	list, _ := reports.DescribeCommittees(x.view, "") // It fails only for a name.
	slices.SortStableFunc(list.Committees, func(a, b reports.Committee) int { return cmp.Compare(committeeRanks[a.State], committeeRanks[b.State]) })
	for _, committee := range list.Committees {
		x.committees.addRow(committee, string(committee.State), append(listMemberIDs(committee.Members), committee.Committee)...)
		if committee.State == reports.CommitteeDisabled {
			x.counts.DisabledEpochCount++
		}
	}
	x.counts.CommitteeCount, x.counts.OmittedEpochCount = len(x.view.Epochs.ListCommittees()), list.OmittedEpochCount
}

func (x *registryIndex) addLineage() {
	graph := x.view.Lineage()
	x.nodes, x.counts.SignerCount = make([]lineageRow, graph.NodeCount()), graph.SignerCount()
	rows := make([]*lineageRow, len(x.nodes))
	for node := range lineage.Node(len(x.nodes)) {
		described := reports.DescribeLineageNode(x.view, node)
		x.nodes[node], rows[node] = lineageRow{described.ID, described.PublicKey, described.Status, described.RevokedID, len(described.Parents), 0}, &x.nodes[node]
		for range graph.Children(node) {
			x.nodes[node].ChildCount++
		}
	}
	slices.SortFunc(rows, func(a, b *lineageRow) int {
		return cmp.Or(cmp.Compare(b.ChildCount, a.ChildCount), cmp.Compare(a.ID, b.ID))
	})
	for _, row := range rows {
		x.lineage.addRow(row, string(row.getKind()), row.ID, row.PublicKey)
		if row.RevokedID == row.ID {
			x.revocations.addRow(row, "", row.ID, row.PublicKey)
		}
	}
	for _, row := range rows {
		if row.RevokedID != "" && row.PublicKey != "" {
			if x.counts.RevokedSignerCount++; row.RevokedID != row.ID {
				x.revocations.addRow(row, "", row.ID, row.PublicKey, row.RevokedID)
			}
		}
	}
}

func (r *lineageRow) getKind() vertexKind {
	if r.PublicKey == "" {
		return kindAncestor
	}
	return kindSigner
}
