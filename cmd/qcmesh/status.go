package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
)

func newStatusCommand(global *globalOptions) *cobra.Command {
	var stoppedName string
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each group's health, or whether a node, a host or a site is safe to stop",
		Long: "Show each group's health. The exit status is 1 if a group has no ready majority or the\n" +
			"registry has a split view, can take no change or lacks a fact that a node has. With --safe-to-stop it is 0 for yes and 1 for no.",
		Args: cobra.NoArgs,
	}
	command.Flags().StringVar(&stoppedName, "safe-to-stop", "", "check that every group can decide without the node, host or site of this `name`, and let it recover")
	return global.bindObserverWith(admin.OpenStatusObserver, command, func(ctx context.Context, mesh *meshclient.Observer, _ []string) error {
		if !command.Flags().Changed("safe-to-stop") {
			status := mesh.FetchStatus(ctx)
			return global.printAnswer(status.IsAvailable(), exitNegative, status, func(w io.Writer) { printStatus(w, status) })
		}
		check, err := checkSafeToStop(ctx, mesh, stoppedName)
		if err != nil {
			return err
		}
		return global.printAnswer(check.SafeToStop, exitNegative, check, func(w io.Writer) {
			answer := "not safe"
			if check.SafeToStop {
				answer = "safe"
			}
			fmt.Fprintf(w, "%s is %s to stop: %s.\n", check.Node, answer, check.Reason)
		})
	})
}

// checkSafeToStop reads name as a node's ID, and as a host or a site. If it is both, the check must pass for each.
func checkSafeToStop(ctx context.Context, mesh *meshclient.Observer, name string) (meshclient.StopCheck, error) {
	if _, err := topology.ParseNodeID(name); err != nil {
		return mesh.CheckDomainSafeToStop(ctx, name)
	}
	id, err := mesh.ResolveNodeID(ctx, name)
	if mesh.HasDomain(name) {
		check, domainErr := mesh.CheckDomainSafeToStop(ctx, name)
		if domainErr != nil || !check.SafeToStop || err != nil {
			check.Reason = "as the name of a host or a site, " + check.Reason
			return check, domainErr
		}
	}
	if err != nil {
		return meshclient.StopCheck{}, err
	}
	return mesh.CheckSafeToStop(ctx, id), nil
}

func printRegistrySummary(w io.Writer, summary *meshclient.RegistrySummary) {
	if summary == nil {
		fmt.Fprintln(w, "Revoked signers and disabled epochs are unknown: no ready owner of group 0 reported them.")
		return
	}
	fmt.Fprintf(w, "Revoked signers:\t%d stored, %d pending\n", summary.RevokedSignerCount, summary.PendingRevokedSignerCount)
	fmt.Fprintf(w, "Disabled epochs:\t%d\n", summary.DisabledEpochCount)
	for _, epoch := range summary.DisabledEpochs {
		fmt.Fprintf(w, "  committee %q epoch %d has attainable weight %d, below its threshold of %d\n", epoch.Committee, epoch.Epoch, epoch.AttainableWeight, epoch.Threshold)
	}
	if omittedCount := int(summary.DisabledEpochCount) - len(summary.DisabledEpochs); omittedCount > 0 {
		fmt.Fprintf(w, "  `qcmesh committee` lists the other %d\n", omittedCount)
	}
}

func printStatus(w io.Writer, status *meshclient.Status) {
	fmt.Fprintln(w, "GROUP\tNODES\tHEALTH\tREADY\tLEAST FREE DISK\tFURTHER FAILURES TOLERATED")
	for _, group := range status.Groups {
		freeDisk := "unknown"
		if group.MinFreeDiskBytes != nil {
			freeDisk = fmt.Sprintf("%.1f GiB", float64(*group.MinFreeDiskBytes)/(1<<30))
		}
		fmt.Fprintf(w, "%d\t%s\t%s\t%d/%d\t%s\t%d\n",
			group.ID, formatOwners(group.Nodes), group.Health, group.ReadyCount, len(group.Nodes), freeDisk, group.ToleratedFailureCount)
	}
	fmt.Fprintln(w)
	for _, group := range status.Groups {
		for _, node := range group.Nodes {
			if node.Revoked {
				fmt.Fprintf(w, "%s at %s does not count: %s\n", node.ID, node.Endpoint, node.Error)
			} else if node.Error != "" {
				fmt.Fprintf(w, "%s at %s does not answer: %s\n", node.ID, node.Endpoint, node.Error)
			} else if node.NeedsResume && group.NeedsResume && group.Health == meshclient.Unavailable {
				fmt.Fprintf(w, "%s at %s waits for `qcmesh resume` or `qcmesh restore`\n", node.ID, node.Endpoint)
			} else if !node.Ready {
				fmt.Fprintf(w, "%s at %s waits for %s\n", node.ID, node.Endpoint, node.WaitingFor)
			}
			if node.MissingFact != "" {
				fmt.Fprintf(w, "%s has a fact from before a restore that the registry lacks: %s. Apply it again or, if it is from a test, delete that file and restart the node.\n",
					node.ID, escapeControlCharacters(node.MissingFact))
			}
			if node.ConnectionRefusal != "" {
				fmt.Fprintf(w, "%s at %s has refused a client in the last five minutes: %s\n", node.ID, node.Endpoint, node.ConnectionRefusal)
			}
			if node.ArchiveError != "" {
				fmt.Fprintf(w, "%s at %s needs a writable anchor directory to vote for registry changes: %s\n", node.ID, node.Endpoint, node.ArchiveError)
			}
			if node.CertificateFileError != "" {
				fmt.Fprintf(w, "%s at %s cannot use its TLS files; repair them before a restart: %s\n", node.ID, node.Endpoint, node.CertificateFileError)
			}
		}
	}
	for _, group := range status.Groups {
		if group.Advice != "" {
			fmt.Fprintf(w, "Group %d waits for an operator: %s.\n", group.ID, group.Advice)
		}
	}
	if len(status.AwaitedGroups) > 0 {
		fmt.Fprintf(w, "A seal, a revocation, a quarantine or another registry change is pending: it waits for %s.\n", status.DescribeAwaitedGroups())
	}
	for _, note := range status.Notes {
		fmt.Fprintf(w, "Note: %s.\n", note)
	}
	if status.ProtocolMismatch != "" {
		fmt.Fprintf(w, "Version mismatch: %s.\n", status.ProtocolMismatch)
	}
	if status.AddressBookError != "" {
		fmt.Fprintf(w, "Groups may be missing: %s.\n", status.AddressBookError)
	}
	fmt.Fprintf(w, "Nodes:\t%d of %d ready\n", status.ReadyCount, status.NodeCount)
	fmt.Fprintf(w, "Registry:\t%s, %d entries\n", status.Registry, status.RegistrySize)
	fmt.Fprintf(w, "Evidence:\t%d stored, %d pending\n", status.StoredEvidenceCount, status.PendingEvidenceCount)
	printRegistrySummary(w, status.RegistrySummary)
}

// formatOwners returns the range of a group's IDs, and its added owner.
func formatOwners(nodes []meshclient.NodeStatus) string {
	last := nodes[len(nodes)-1].ID
	if id, _ := topology.ParseNodeID(last); id.IsAdded() {
		return formatOwners(nodes[:len(nodes)-1]) + ", " + last
	}
	return nodes[0].ID + " to " + last
}
