// Package demo shows a mesh at work: a scripted run on temporary processes, and
// an example committee to try by hand.
package demo

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
)

const (
	nodeCount     = 2 * meshdirectory.DefaultReplicas
	runTimeout    = 2 * time.Minute
	minRetryDelay = 20 * time.Millisecond
)

// Step is one certificate of the demo and the mesh's answer to it.
type Step struct {
	Description string `json:"description"`
	Node        string `json:"node"`
	Verdict     string `json:"verdict"`
	Reason      string `json:"reason"`
	Weight      int    `json:"weight"`
	Threshold   int    `json:"threshold"`
}

type runner struct {
	mesh      *supervisor.TemporaryMesh
	authority *admin.Admin
	client    *client.Client
	endpoints []string
	output    io.Writer
	steps     []Step
}

// Run starts a temporary mesh with the qcmesh binary at executable, describes
// four scenarios on output, and removes the mesh. An unexpected verdict is an error.
func Run(ctx context.Context, executable string, output io.Writer) ([]Step, error) {
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	fmt.Fprintf(output, "Starting %d verifier processes, each with its own data directory and TLS identity.\n", nodeCount)
	mesh, err := supervisor.StartTemporaryMesh(ctx, executable, meshdirectory.Options{NodeCount: nodeCount, IsTestMesh: true})
	if err != nil {
		return nil, err
	}
	defer mesh.Close()
	config, err := client.LoadConfig(meshdirectory.GetClientDirectory(mesh.Directory))
	if err != nil {
		return nil, err
	}
	r := &runner{mesh: mesh, endpoints: config.Endpoints, output: output}
	r.authority, err = admin.Open(mesh.Directory)
	if err != nil {
		return nil, err
	}
	defer r.authority.Close()
	r.client, err = client.New(config)
	if err != nil {
		return nil, err
	}
	defer r.client.Close()

	for index, scenario := range []struct {
		title, committee, parent string
		run                      func(context.Context, *Committee) error
	}{
		{"A valid release: 7 of 11 independent approvers sign", "eur-retail", "", r.showAcceptance},
		{"A clone quorum: 7 different keys descend from one machine snapshot", "usd-wholesale", "bank-3/snapshot", r.showClones},
		{"An equivocation: two verifiers get different releases for one round", "gbp-retail", "", r.showEquivocation},
		{"A restart from an old disk: the verifier recovers before it answers", "chf-retail", "", r.showOldDisk},
	} {
		fmt.Fprintf(output, "\n%d. %s.\n", index+1, scenario.title)
		committee := NewCommittee(r.authority.GetMeshName(), scenario.committee)
		committee.Parent = scenario.parent
		if _, err := r.authority.Apply(ctx, committee.BuildUpdate()); err != nil {
			return nil, err
		}
		if err := scenario.run(ctx, committee); err != nil {
			return nil, err
		}
	}
	fmt.Fprintln(output, "\nEvery verdict was the expected one. To try your own certificates, run `qcmesh up --example`.")
	return r.steps, nil
}

func (r *runner) showAcceptance(ctx context.Context, committee *Committee) error {
	return r.verifyAt(ctx, 0, "release A", committee.SignRelease(1, "A", 0, Threshold), certificate.ReasonQuorumMet)
}

func (r *runner) showClones(ctx context.Context, committee *Committee) error {
	return r.verifyAt(ctx, 1, "release B", committee.SignRelease(1, "B", 0, Threshold), certificate.ReasonBelowThreshold)
}

func (r *runner) showEquivocation(ctx context.Context, committee *Committee) error {
	first, second := committee.SignRelease(1, "C", 0, Threshold), committee.SignRelease(1, "D", MemberCount-Threshold, MemberCount)
	if err := r.verifyAt(ctx, 2, "release C, signed by members 0 to 6", first, certificate.ReasonQuorumMet); err != nil {
		return err
	}
	if err := r.repeatAtOwners(ctx, first); err != nil {
		return err
	}
	if err := r.verifyAt(ctx, 8, "release D, signed by members 4 to 10", second, certificate.ReasonBelowThreshold); err != nil {
		return err
	}
	list, err := r.authority.FetchEvidence(ctx)
	if err != nil {
		return err
	}
	for _, message := range list.Evidence {
		proof, err := apiconvert.EvidenceFromProto(message)
		if err != nil {
			return err
		}
		if err := proof.Verify(); err != nil {
			return err
		}
		fmt.Fprintf(r.output, "   The evidence against %s verifies offline.\n", message.Id)
	}
	return nil
}

func (r *runner) showOldDisk(ctx context.Context, committee *Committee) error {
	first, second := committee.SignRelease(1, "E", 0, Threshold), committee.SignRelease(1, "F", MemberCount-Threshold, MemberCount)
	record, err := r.authority.FetchRecord(ctx, first.Key)
	if err != nil {
		return err
	}
	owner, err := topology.ParseNodeID(record.Owners[len(record.Owners)-1])
	if err != nil {
		return err
	}
	dataDirectory := config.GetDataDirectory(r.mesh.Directory, owner)
	backupDirectory := dataDirectory + ".backup"

	fmt.Fprintf(r.output, "   Backing up the disk of %s, an owner of the round.\n", owner)
	if err := r.copyWhileStopped(ctx, owner, backupDirectory, dataDirectory); err != nil {
		return err
	}
	if err := r.verifyAt(ctx, owner, "release E", first, certificate.ReasonQuorumMet); err != nil {
		return err
	}
	if err := r.repeatAtOwners(ctx, first); err != nil {
		return err
	}
	fmt.Fprintf(r.output, "   Killing %s and restarting it from the backup, which lacks release E.\n", owner)
	if err := r.copyWhileStopped(ctx, owner, dataDirectory, backupDirectory); err != nil {
		return err
	}
	return r.verifyAt(ctx, owner, "release F, for the same round", second, certificate.ReasonBelowThreshold)
}

// copyWhileStopped kills node, replaces target with a copy of source, and waits
// until the restarted node is ready.
func (r *runner) copyWhileStopped(ctx context.Context, node topology.NodeID, target, source string) error {
	r.mesh.GetProcess(node).Kill()
	if err := meshdirectory.ReplaceDirectory(target, source); err != nil {
		return err
	}
	if err := r.mesh.Start(node); err != nil {
		return err
	}
	return r.mesh.WaitUntilReady(ctx, node)
}

// repeatAtOwners gives every owner the accepted certificate signed. An acceptance needs only a
// majority, so another owner could otherwise receive a conflict first, and mark it.
func (r *runner) repeatAtOwners(ctx context.Context, signed *certificate.Certificate) error {
	record, err := r.authority.FetchRecord(ctx, signed.Key)
	if err != nil {
		return err
	}
	for _, name := range record.Owners {
		owner, err := topology.ParseNodeID(name)
		if err != nil {
			return err
		}
		if _, err := r.fetchVerdict(ctx, owner, signed); err != nil {
			return fmt.Errorf("repeat %s at %s: %w", signed.Key, owner, err)
		}
	}
	return nil
}

// isUnsettled reports whether result is a hold that may end, or describes evidence that a slow machine has not stored yet.
func isUnsettled(result *certificate.Result) bool {
	isPending := func(signer certificate.SignerResult) bool {
		return signer.Status == certificate.SignerStatusEvidencePending
	}
	return result.Verdict == certificate.VerdictHold && result.Reason != certificate.ReasonRollbackDetected || slices.ContainsFunc(result.Signers, isPending)
}

// fetchVerdict asks node until it decides, and all evidence in its answer is stored.
func (r *runner) fetchVerdict(ctx context.Context, node topology.NodeID, signed *certificate.Certificate) (*certificate.Result, error) {
	result, err := r.client.VerifyAt(ctx, r.endpoints[node], signed)
	for err == nil && ctx.Err() == nil && isUnsettled(result) {
		time.Sleep(max(result.RetryAfter, minRetryDelay))
		result, err = r.client.VerifyAt(ctx, r.endpoints[node], signed)
	}
	return result, err
}

// verifyAt prints the verdict of node, and fails unless it has the reason expected.
func (r *runner) verifyAt(ctx context.Context, node topology.NodeID, description string, signed *certificate.Certificate, expected certificate.Reason) error {
	result, err := r.fetchVerdict(ctx, node, signed)
	if err != nil {
		return fmt.Errorf("verify %s at %s: %w", description, node, err)
	}
	r.steps = append(r.steps, Step{description, node.String(), result.Verdict.String(), result.Reason.String(), result.Weight, result.Threshold})
	fmt.Fprintf(r.output, "   %s checks %s:\n     %s  %s\n", node, description, strings.ToUpper(result.Verdict.String()), result.Message())
	for _, signer := range result.Signers {
		if signer.Status == certificate.SignerStatusSharedLineage {
			fmt.Fprintf(r.output, "             %s: shares the ancestor %s\n", signer.ID, signer.SharedAncestor)
		} else if signer.Status != certificate.SignerStatusCounted {
			fmt.Fprintf(r.output, "             %s: %s\n", signer.ID, signer.Status)
		}
	}
	if result.Reason != expected {
		return fmt.Errorf("%s got reason %s, expected %s", description, result.Reason, expected)
	}
	return nil
}
