package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/signinghistory"
)

const historyLockTimeout = 30 * time.Second

// historyOptions holds the flags of sign for the signing history.
type historyOptions struct {
	directory          string
	allowsEquivocation bool
	allowsCreation     bool
}

func (h *historyOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&h.directory, "history", "", "`directory` of the signing history (default $"+signinghistory.DirectoryVariable+", else ~/.qcmesh/signing-history)")
	flags.BoolVar(&h.allowsCreation, "create-history", false, "create the history that --history or the variable names; only for the keys' first signature")
	flags.BoolVar(&h.allowsEquivocation, "allow-equivocation", false, "sign a second digest for a round, which quarantines the key; for tests")
}

// resolveDirectory applies the default. An empty --history or variable, as from an unset variable, does not select it.
// Only the history in the home directory is created unasked: any other may be on a volume that is not mounted.
func (h *historyOptions) resolveDirectory(command *cobra.Command) (err error) {
	if !command.Flags().Changed("history") {
		value, isSet := os.LookupEnv(signinghistory.DirectoryVariable)
		if isSet && value == "" {
			return fmt.Errorf("$%s is empty, expected a path; unset it to use the history in the home directory", signinghistory.DirectoryVariable)
		}
		h.directory, err = signinghistory.GetDefaultDirectory()
		h.allowsCreation = h.allowsCreation || !isSet
	} else if h.allowsCreation && !filepath.IsAbs(h.directory) {
		return fmt.Errorf("--history is %q, expected a path that is absolute with --create-history, so that each working directory gives the same history", h.directory)
	}
	return err
}

// recordDigest must succeed before a signature or the bytes to sign are written. It comes after all
// checks of the input, so that a mistake uses up no round. Without signers, it records for any key.
func (h *historyOptions) recordDigest(signed *certificate.Certificate, mesh string, signers []certificate.PublicKey) error {
	ctx, cancel := context.WithTimeout(context.Background(), historyLockTimeout)
	defer cancel()
	open := signinghistory.OpenExisting
	if h.allowsCreation {
		open = signinghistory.Open
	}
	history, err := open(ctx, h.directory)
	if err != nil {
		return explainHistoryError(err)
	}
	if history.IsNew() {
		printProgress("Created the signing history %s. It has no earlier signature.", h.directory)
	}
	history.AllowEquivocation = h.allowsEquivocation
	return explainHistoryError(history.Record(ctx, mesh, signed.Key, signed.HeadDigest, signers...))
}

func explainHistoryError(err error) error {
	switch _, isConflict := errors.AsType[*signinghistory.ConflictError](err); {
	case err == nil:
		return nil
	case isConflict:
		return fmt.Errorf("%w; a second digest would quarantine the key permanently, so sign this release under a new round", err)
	case errors.Is(err, signinghistory.ErrMissing):
		return fmt.Errorf("%w; check the path, and that its volume is mounted. For keys that have never signed, pass --create-history once", err)
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("%w; another process has held it for %s, so repeat the command once that process has ended", err, historyLockTimeout)
	}
	return fmt.Errorf("%w; sign needs an intact, writable history (see --history and docs/integration.md)", err)
}
