package harness

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

// ServerOptions says where servers run.
type ServerOptions struct {
	CPUs      string
	Directory string
}

// AddFlags registers the options.
func (o *ServerOptions) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.CPUs, "server-cpus", "", "pin all servers to this CPU list, such as 0-15")
	flags.StringVar(&o.Directory, "directory", os.TempDir(), "parent of the temporary data directory; must be on the disk to measure, not on tmpfs")
}

// AddLoadFlags registers the flags that the references share with `qcmesh load`.
func AddLoadFlags(flags *pflag.FlagSet, config *loadgen.Config) {
	flags.Float64Var(&config.Rate, "rate", config.Rate, "new certificates per second")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "length of the timed part")
	flags.DurationVar(&config.WarmUp, "warm-up", config.WarmUp, "length of the untimed load before it")
	flags.DurationVar(&config.Timeout, "timeout", config.Timeout, "how long to wait for answers after the last request")
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "seed of the schedule")
}

// ExecuteCommand runs root with a context that SIGINT and SIGTERM end, and exits
// with status 1 after an error.
func ExecuteCommand(root *cobra.Command) {
	root.SilenceUsage, root.CompletionOptions.DisableDefaultCmd = true, true
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}
