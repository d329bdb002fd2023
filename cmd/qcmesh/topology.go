package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

func newTopologyCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "topology", Short: "Show the groups and their nodes, or change them", Args: cobra.NoArgs}
	command.AddCommand(newAddCommand(global), newActivateCommand(global), newGrowCommand(global), newReplaceCommand(global), newDrainCommand(global), newRetireCommand(global))
	return global.bindRegistryAdmin(command, func(ctx context.Context, mesh *admin.Admin, _ []string) error {
		result, err := membership.New(mesh).DescribeTopology(ctx)
		if err != nil {
			return err
		}
		printWarnings(result.Warnings)
		return global.printResult(result, func(w io.Writer) {
			fmt.Fprintf(w, "Mesh %q, address book version %d\n", result.Mesh, result.AddressBookVersion)
			for _, group := range result.Groups {
				if group.State == membership.GroupUnknown {
					fmt.Fprintf(w, "Group %d: state and committee epochs unknown\n", group.ID)
				} else {
					fmt.Fprintf(w, "Group %d: %s, %d committee epochs, %d of them open, %d not pruned\n",
						group.ID, group.State, group.EpochCount, group.OpenEpochCount, group.UnprunedEpochCount)
				}
				printNodes(w, group.Nodes)
			}
		})
	})
}

func printNodes(w io.Writer, nodes []membership.Node) {
	for _, node := range nodes {
		fmt.Fprintln(w, " ", strings.TrimSpace(node.ID+"\t"+node.API+"\t"+node.Site))
	}
}

func (g *globalOptions) printTopologyChange(change *membership.TopologyChange, nextStep string) error {
	printWarnings(change.Warnings)
	return g.printResult(change, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote these directories under %s/nodes:\n", g.directory)
		printNodes(w, change.Nodes)
		fmt.Fprintln(w, nextStep)
	})
}

func newAddCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "add --nodes N", Short: "Create the nodes of new groups", Args: cobra.NoArgs}
	addQuorumFlag(command)
	nodeCount := command.Flags().Int("nodes", 0, "number of new nodes, a multiple of the replica count")
	readHosts := addHostsFlag(command)
	requireFlags(command, "nodes")
	return global.bindAdmin(command, func(ctx context.Context, mesh *membership.Manager, _ []string) error {
		hosts, err := readHosts()
		if err != nil {
			return err
		}
		change, err := mesh.AddNodes(ctx, *nodeCount, hosts)
		if err != nil {
			return err
		}
		return global.printTopologyChange(change, "Copy each to its host and start it, then run `qcmesh topology activate`.")
	})
}

// addHostsFlag returns a function that reads the hosts for new nodes, or returns none without the flag.
func addHostsFlag(command *cobra.Command) func() ([]meshdirectory.Host, error) {
	path := command.Flags().String("hosts", "", "`file` with one \"host [site]\" per line (default the current hosts)")
	return func() ([]meshdirectory.Host, error) {
		if *path == "" {
			return nil, nil
		}
		return meshdirectory.ReadHosts(*path)
	}
}

func newGrowCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "grow", Short: "Extend every group from five owners to six, or continue to", Args: cobra.NoArgs}
	addAdoptFlag(command)
	readHosts := addHostsFlag(command)
	return global.bindAdmin(command, func(ctx context.Context, mesh *membership.Manager, _ []string) error {
		hosts, err := readHosts()
		if err != nil {
			return err
		}
		result, err := mesh.GrowGroups(ctx, hosts)
		if err != nil {
			return err
		}
		printWarnings(result.Warnings)
		return global.printResult(result, func(w io.Writer) {
			fmt.Fprintf(w, "Every group has %d owners, and tolerates one silent rollback. The added owners are:\n", result.Replicas)
			printNodes(w, result.Nodes)
			fmt.Fprintln(w, "Write Prometheus's targets again, and back up admin/.")
		})
	})
}

func newActivateCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "activate", Short: "Let new committee epochs use the added groups, once their nodes are ready", Args: cobra.NoArgs}
	addQuorumFlag(command)
	return global.bindAdmin(command, func(ctx context.Context, mesh *membership.Manager, _ []string) error {
		groups, err := mesh.ActivateGroups(ctx)
		if err != nil {
			return err
		}
		return global.printResult(map[string]any{"activatedGroups": groups}, func(w io.Writer) {
			fmt.Fprintf(w, "Activated groups %v. Existing committee epochs keep their groups.\n", groups)
		})
	})
}

func newReplaceCommand(global *globalOptions) *cobra.Command {
	var host meshdirectory.Host
	var domain meshdirectory.FailureDomain
	command := &cobra.Command{Use: "replace {NODE | --from-host HOST | --from-site SITE}", Short: "Prepare stopped nodes to start on new hosts with empty disks"}
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if hasDomain := domain != (meshdirectory.FailureDomain{}); hasDomain && len(arguments) > 0 || !hasDomain && len(arguments) != 1 {
			return errors.New("topology replace needs exactly one of NODE, --from-host and --from-site")
		}
		return nil
	}
	addQuorumFlag(command)
	confirm := addConfirmationFlag(command, "continue even if a group may lose a majority of its disks")
	flags := command.Flags()
	flags.StringVar(&domain.HostName, "from-host", "", "replace every node of this `host`")
	flags.StringVar(&domain.Site, "from-site", "", "replace every node of this `site`")
	flags.StringVar(&host.Name, "host", "", "new host (default unchanged)")
	flags.StringVar(&host.Site, "site", "", "site of the new host (default the host's if it is known, else the node's)")
	hostsPath := flags.String("hosts", "", "with --from-site, a `file` with one new \"host [site]\" per line")
	command.MarkFlagsMutuallyExclusive("from-host", "from-site")
	command.MarkFlagsMutuallyExclusive("hosts", "host")
	command.MarkFlagsMutuallyExclusive("hosts", "site")
	return global.bindAdmin(command, func(ctx context.Context, mesh *membership.Manager, arguments []string) (err error) {
		hosts := []meshdirectory.Host{host}
		if flags.Changed("hosts") {
			if domain.Site == "" {
				return errors.New("--hosts needs --from-site; otherwise pass --host")
			}
			if hosts, err = meshdirectory.ReadHosts(*hostsPath); err != nil {
				return err
			}
		}
		plan := func(book *topology.AddressBook) ([]meshdirectory.Replacement, error) {
			return domain.PlanReplacements(book, hosts)
		}
		nextStep := "Copy each to its host and start it. A node copies its group's records before it answers."
		if len(arguments) > 0 {
			id, err := mesh.ResolveNodeID(ctx, arguments[0])
			if err != nil {
				return err
			}
			plan = func(*topology.AddressBook) ([]meshdirectory.Replacement, error) {
				return []meshdirectory.Replacement{{Node: id, Host: host}}, nil
			}
			nextStep = "Copy it to its host and start it. It copies its group's records before it answers."
		}
		change, err := mesh.ReplaceNodes(ctx, plan, confirm)
		if err != nil {
			return err
		}
		return global.printTopologyChange(change, nextStep)
	})
}

func newDrainCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "drain GROUP...", Short: "Permanently stop placing new committee epochs on groups", Args: cobra.MinimumNArgs(1)}
	confirm := addConfirmationFlag(command, "continue even if most of the active groups are drained")
	return global.bindAdmin(command, func(ctx context.Context, mesh *membership.Manager, arguments []string) error {
		groups, err := parseEach(arguments, parseGroupID)
		if err != nil {
			return err
		}
		if err := mesh.DrainGroups(ctx, groups, confirm); err != nil {
			return err
		}
		return global.printResult(map[string]any{"drainedGroups": groups}, func(w io.Writer) {
			fmt.Fprintf(w, "Drained groups %v. Keep them running until their committee epochs are pruned, and then run `qcmesh topology retire`.\n", groups)
		})
	})
}

func newRetireCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "retire GROUP...", Short: "Permanently remove drained groups whose epochs are all pruned", Args: cobra.MinimumNArgs(1)}
	confirm := addConfirmationFlag(command, "continue even if a group is stopped, and cannot hand over its statements")
	addQuorumFlag(command)
	return global.bindAdmin(command, func(ctx context.Context, mesh *membership.Manager, arguments []string) error {
		groups, err := parseEach(arguments, parseGroupID)
		if err != nil {
			return err
		}
		result, err := mesh.RetireGroups(ctx, groups, confirm)
		if err != nil {
			return err
		}
		printWarnings(result.Warnings)
		return global.printResult(result, func(w io.Writer) {
			fmt.Fprintf(w, "Retired groups %v. These nodes exit, and their machines can be switched off:\n", result.Groups)
			printNodes(w, result.Nodes)
			fmt.Fprintln(w, "Write Prometheus's targets again.")
		})
	})
}
