// Command fleet runs one experiment on many machines. bench/README.md has the procedure.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/bench/internal/fleet"
	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

func main() {
	root := &cobra.Command{Use: "fleet", Short: "Run one experiment on many machines"}
	root.AddCommand(newCreateCommand(), newVerifiersCommand(), newLoadCommand(), newCollectCommand(), newReportCommand())
	harness.ExecuteCommand(root)
}

func newCreateCommand() *cobra.Command {
	var nodeCount, basePort int
	command := &cobra.Command{
		Use:   "create HOSTS KIT",
		Short: "Write the programs and a new mesh to the directory KIT, which every machine needs",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, paths []string) error {
			return fleet.CreateKit(command.Context(), paths[1], paths[0], nodeCount, basePort)
		},
	}
	command.Flags().IntVar(&nodeCount, "nodes", meshdirectory.DefaultReplicas, "number of verifiers")
	command.Flags().IntVar(&basePort, "base-port", meshdirectory.DefaultBasePort, "first port on each host")
	return command
}

// addMachineFlags returns the machine of command, whose kit is the directory of this executable.
func addMachineFlags(command *cobra.Command) *fleet.Machine {
	machine := new(fleet.Machine)
	command.Flags().StringVar(&machine.Name, "host", "", "this machine's `name`, as in the hosts file (default its host name)")
	command.Flags().StringVar(&machine.DataDirectory, "data", "", "`directory` for the mesh, on the disk to measure")
	command.Flags().StringVar(&machine.OutputDirectory, "output", "", "`directory` for the results")
	command.PreRunE = func(*cobra.Command, []string) error {
		if machine.DataDirectory == "" || machine.OutputDirectory == "" {
			return errors.New("--data and --output must not be empty")
		}
		executable, err := os.Executable()
		if machine.KitDirectory = filepath.Dir(executable); err == nil && machine.Name == "" {
			machine.Name, err = os.Hostname()
		}
		return err
	}
	return machine
}

func newVerifiersCommand() *cobra.Command {
	command := &cobra.Command{Use: "verifiers", Short: "Run this machine's verifiers until interrupted, or restart them", Args: cobra.NoArgs}
	machine := addMachineFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error { return machine.RunVerifiers(command.Context()) }
	return command
}

func newLoadCommand() *cobra.Command {
	command := &cobra.Command{Use: "load [flags] -- LOAD_FLAG...", Short: "Run this machine's shards of qcmesh load"}
	machine := addMachineFlags(command)
	var share fleet.LoadShare
	command.Flags().IntVar(&share.MachineIndex, "index", 0, "this machine's index among the load machines, from 0")
	command.Flags().IntVar(&share.MachineCount, "machines", 1, "number of load machines")
	command.Flags().IntVar(&share.ProcessCount, "processes", 1, "shards per machine; each needs a descriptor per client and verifier")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return machine.RunLoad(command.Context(), share, arguments)
	}
	return command
}

func newCollectCommand() *cobra.Command {
	command := &cobra.Command{Use: "collect", Short: "Sum up the logs of this machine's verifiers in its output directory", Args: cobra.NoArgs}
	machine := addMachineFlags(command)
	command.RunE = func(*cobra.Command, []string) error { return machine.CollectLogs() }
	return command
}

func newReportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "report DIRECTORY...",
		Short: "Merge and check the machines' output directories; exit status 1 means a violation, a missing shard or an error",
		Args:  cobra.MinimumNArgs(1),
	}
	clockSkew := command.Flags().Duration("clock-skew", history.DefaultClockSkew, "largest difference between two machines' clocks")
	phaseTexts := command.Flags().StringSlice("phases", nil, "also report on these `ranges` of seconds, such as healthy:0-60,outage:60-90")
	isJSON := command.Flags().Bool("json", false, "print JSON, with the figures of each second")
	command.RunE = func(_ *cobra.Command, directories []string) error {
		phases, err := history.ParsePhases(*phaseTexts)
		if err != nil {
			return err
		}
		report, err := fleet.BuildReport(directories, *clockSkew, phases)
		if err != nil {
			return err
		}
		if *isJSON {
			err = json.NewEncoder(os.Stdout).Encode(report)
		} else {
			_, err = fmt.Print(report)
		}
		if report.ViolationCount > 0 || report.MissingShardCount > 0 {
			return fmt.Errorf("found %d violations, and %d shards are missing", report.ViolationCount, report.MissingShardCount)
		}
		return err
	}
	return command
}
