package main

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/base/logging"
)

// newServerLogger returns a logger on standard error that neither blocks nor ends the process.
func newServerLogger(command *cobra.Command, level slog.Level) *slog.Logger {
	// By default a write to a closed standard error ends the process.
	signal.Ignore(syscall.SIGPIPE)
	logWriter := logging.NewWriter(os.Stderr)
	command.Root().SetErr(logWriter)
	return logging.NewLogger(logWriter, level)
}
