// Command failures measures latency while sites and owners fail.
package main

import (
	"encoding/json"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/bench/internal/failures"
	"github.com/wilhaven/qcmesh/bench/internal/harness"
)

func main() {
	var options failures.Options
	var isJSON bool
	root := &cobra.Command{
		Use:   "failures",
		Short: "Send load to groups of six across sites with delay and loss, apply faults, and check every answer",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report, err := failures.RunBenchmark(command.Context(), options, os.Stderr)
			if err != nil {
				return err
			}
			if isJSON {
				return json.NewEncoder(os.Stdout).Encode(report)
			}
			return report.WriteTable(os.Stdout)
		},
	}
	flags := root.Flags()
	flags.StringVar(&options.Steps, "steps", "5s cut 2, 20s heal 2, 22s cut 1", "faults in order of time: cut, heal, kill-site or start-site a site; kill, start, refill, pause, slow or resume a node; throttle the clients to a percentage of their packet rate")
	flags.DurationVar(&options.Duration, "duration", 28*time.Second, "length of the timed load")
	flags.IntVar(&options.GroupCount, "groups", 1, "number of groups")
	flags.IntVar(&options.SiteCount, "sites", 3, "number of sites; in the first group, node N is in site N modulo this")
	flags.IntVar(&options.ClientSite, "client-site", 0, "site of all clients; the value of --sites is a site without nodes")
	flags.DurationVar(&options.RoundTrip, "round-trip", 20*time.Millisecond, "round-trip time between two sites")
	flags.Float64Var(&options.LossRate, "loss", 0.01, "share of the packets between sites that is dropped in each direction, from the start of the timed load")
	flags.Float64Var(&options.ClientPacketRate, "client-packet-rate", 0, "packets per second that all clients together can send and receive in the timed load; 0 is unlimited")
	flags.IntVar(&options.LimitedSite, "limited-site", -1, "site whose nodes have that limit instead of the clients; -1 is none")
	flags.StringArrayVar(&options.Sysctls, "sysctl", nil, "NAME=VALUE of a network setting of every site; may be repeated")
	flags.Float64Var(&options.Rate, "rate", 3000, "new certificates per second")
	flags.IntVar(&options.ClientCount, "clients", 10_000, "number of clients")
	flags.StringArrayVar(&options.LoadFlags, "load-flag", nil, "further argument of qcmesh load; may be repeated")
	flags.DurationVar(&options.SetupTime, "setup", 45*time.Second, "time for signing, connecting and the warm-up, before the timed load")
	flags.DurationVar(&options.WarmUp, "warm-up", 10*time.Second, "untimed load within --setup, which gives most connections a first request")
	flags.IntVar(&options.CPUsPerNode, "cpus-per-node", 0, "CPUs that each node has to itself; with 0 all processes share all CPUs")
	flags.StringVar(&options.Directory, "directory", os.TempDir(), "parent of the mesh directory; must be on the disk to measure, not on tmpfs")
	flags.StringVar(&options.Executable, "executable", "", "qcmesh binary to measure (default: built from the checkout)")
	flags.StringVar(&options.CapturePath, "capture", "", "write the headers of all packets between sites to this pcap file; dropped ones have a TTL of 0")
	flags.BoolVar(&options.KeepsFiles, "keep", false, "keep the mesh directory, the nodes' logs and the histories")
	flags.BoolVar(&isJSON, "json", false, "print the result as JSON")
	harness.ExecuteCommand(root)
}
