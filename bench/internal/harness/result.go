package harness

import (
	"encoding/json"
	"os"

	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

// Result is the part of the output of `qcmesh load --json` that applies to every
// system. The embedded Figures describe the new certificates.
type Result struct {
	history.Figures
	UnresolvedCount   int                  `json:"unresolvedCount"`
	ViolationCount    int                  `json:"violationCount,omitempty"`
	MissingShardCount int                  `json:"missingShardCount,omitempty"`
	Affected          *history.Figures     `json:"affected,omitempty"`
	SendLag           history.Distribution `json:"sendLag"`
	Usage             Usage                `json:"usage,omitzero"`
}

// Usage is the work of all servers in the timed part, per new certificate.
type Usage struct {
	// NodeCount is the number of servers that reported their work.
	NodeCount                     int     `json:"nodeCount,omitempty"`
	CPUMicrosecondsPerCertificate float64 `json:"cpuMicrosecondsPerCertificate"`
	// EtcdCPUMicrosecondsPerCertificate is the part of that which etcd used.
	EtcdCPUMicrosecondsPerCertificate float64 `json:"etcdCpuMicrosecondsPerCertificate,omitempty"`
	SyncsPerCertificate               float64 `json:"syncsPerCertificate,omitempty"`
}

// SummarizeHistories computes the result of one or more shards with the code of
// `qcmesh load`.
func SummarizeHistories(histories ...*history.History) *Result {
	return ConvertReport(history.Summarize(histories, nil))
}

// ConvertReport returns the part of report that applies to every system.
func ConvertReport(report *history.Report) *Result {
	result := &Result{
		Figures: report.Figures, UnresolvedCount: report.UnresolvedCount,
		MissingShardCount: report.MissingShardCount, SendLag: report.SendLag, Affected: report.Affected,
	}
	if usage := report.Usage; usage != nil {
		result.Usage = Usage{NodeCount: usage.NodeCount, CPUMicrosecondsPerCertificate: usage.CPUMicrosecondsPerCertificate, SyncsPerCertificate: usage.SyncsPerCertificate}
	}
	return result
}

// PrintJSON writes the result to standard output as one line.
func (r *Result) PrintJSON() error { return json.NewEncoder(os.Stdout).Encode(r) }
