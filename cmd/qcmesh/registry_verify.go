package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/base/textfile"
	"github.com/wilhaven/qcmesh/internal/operations/registryexport"
)

// registryReport is the result of `registry verify`. If a file is damaged or from another mesh, it has only Message.
type registryReport struct {
	Valid      bool                       `json:"valid"`
	Message    string                     `json:"message"`
	Comparison *registryexport.Comparison `json:"comparison,omitempty"`
	Exports    []verifiedLog              `json:"exports,omitempty"`
}

// verifiedLog omits the changes and events that both of two files have.
type verifiedLog struct {
	exportedLog
	Mesh        string                   `json:"mesh"`
	GenesisHash []byte                   `json:"genesisHash"`
	EpochCount  uint32                   `json:"epochCount"`
	Changes     []*registryexport.Change `json:"changes"`
	Events      []registryexport.Event   `json:"events"`
}

func newRegistryVerifyCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE [NEWER_FILE]",
		Short: "Check an export offline and list its committees' changes, or compare two; the exit status is 1 if one is invalid, or the newer one forks or has lost a fact",
		Args:  cobra.RangeArgs(1, 2),
	}
	committee := command.Flags().String("committee", "", "list only this committee's changes")
	genesisHash := command.Flags().BytesHex("genesis-hash", nil, "also require this genesis `hash`, in hexadecimal")
	command.RunE = func(_ *cobra.Command, paths []string) error {
		if command.Flags().Changed("genesis-hash") {
			if err := checkGenesisHashLength(*genesisHash); err != nil {
				return err
			}
		}
		if err := checkSingleStandardInput(paths...); err != nil {
			return err
		}
		logs, err := replayExports(command.Context(), paths, *genesisHash)
		if _, isUnreadable := errors.AsType[*fs.PathError](err); isUnreadable || command.Context().Err() != nil {
			return errors.Join(err, command.Context().Err())
		}
		var comparison *registryexport.Comparison
		if err == nil && len(logs) == 2 {
			comparison, err = registryexport.Compare([2]*registryexport.History(logs), [2]string(paths))
		}
		var report *registryReport
		switch {
		case err != nil:
			report = &registryReport{Message: "INVALID: " + err.Error()}
		case *committee != "" && !slices.ContainsFunc(logs, func(h *registryexport.History) bool { return h.HasCommittee(*committee) }):
			return fmt.Errorf("--committee is %q, but no epoch of that committee is registered", *committee)
		default:
			report = buildRegistryReport(logs, paths, comparison, *committee)
		}
		return global.printAnswer(report.Valid, exitNegative, report, report.printText)
	}
	return command
}

// checkSingleStandardInput fails if several of paths select standard input.
func checkSingleStandardInput(paths ...string) error {
	if first := slices.Index(paths, textfile.StandardInput); first >= 0 && slices.Contains(paths[first+1:], textfile.StandardInput) {
		return fmt.Errorf("several files are %q, but standard input can be read only once", textfile.StandardInput)
	}
	return nil
}

// replayExports requires genesisHash, unless that is empty.
func replayExports(ctx context.Context, paths []string, genesisHash []byte) ([]*registryexport.History, error) {
	logs := make([]*registryexport.History, len(paths))
	replays, ctx := errgroup.WithContext(ctx)
	for index, path := range paths {
		replays.Go(func() (err error) {
			logs[index], err = registryexport.Replayer{ReportProgress: printProgress}.ReplayFile(ctx, path)
			if err == nil && len(genesisHash) > 0 && logs[index].GetGenesisHash() != [32]byte(genesisHash) {
				return fmt.Errorf("%s is from another mesh: its genesis hash is %x, expected %x", path, logs[index].GetGenesisHash(), genesisHash)
			}
			return err
		})
	}
	return logs, replays.Wait()
}

func buildRegistryReport(logs []*registryexport.History, paths []string, comparison *registryexport.Comparison, committee string) *registryReport {
	report := &registryReport{Valid: true, Message: "valid: the hash chain is intact, and the authority signed every update", Comparison: comparison}
	var commonSize uint64
	if comparison != nil {
		report.Valid, report.Message, commonSize = comparison.IsExplained(), fmt.Sprintf("%s: %s", comparison.Relation, comparison.Message), comparison.CommonSize
		if !report.Valid {
			report.Message = fmt.Sprintf("INVALID (%s): %s", comparison.Relation, comparison.Message)
		}
	}
	for index, h := range logs {
		checkpoint, genesisHash := h.State.Checkpoint(), h.GetGenesisHash()
		report.Exports = append(report.Exports, verifiedLog{
			exportedLog: exportedLog{paths[index], checkpoint.Size, checkpoint.Head[:]},
			Mesh:        h.Genesis.Anchor.Mesh, GenesisHash: genesisHash[:], EpochCount: h.State.Epochs.CountRegisteredEpochs(),
			Changes: slices.DeleteFunc(append([]*registryexport.Change{}, h.Changes...), func(change *registryexport.Change) bool {
				return change.RegistrySize <= commonSize || committee != "" && change.Committee != committee
			}),
			Events: slices.DeleteFunc(append([]registryexport.Event{}, h.Events...), func(event registryexport.Event) bool { return event.RegistrySize <= commonSize }),
		})
		forged := slices.IndexFunc(h.Events, func(event registryexport.Event) bool { return event.Kind == registryexport.EventForgedUpdate })
		if forged >= 0 && report.Valid {
			report.Valid, report.Message = false, fmt.Sprintf("INVALID: %s: entry %d: %s", paths[index], h.Events[forged].RegistrySize, h.Events[forged].Message)
		}
	}
	return report
}

func (r *registryReport) printText(w io.Writer) {
	var summaries strings.Builder // They come last, because the lists may be long.
	for _, log := range r.Exports {
		name, replacementCount := escapeControlCharacters(log.File), 0
		fmt.Fprintf(w, "%s: mesh %q, genesis hash %x\n", name, log.Mesh, log.GenesisHash)
		for _, change := range log.Changes {
			fmt.Fprintf(w, "  entry %d: %s\n", change.RegistrySize, change)
			if change.ReplacesQuorum {
				replacementCount++
			}
		}
		for _, event := range log.Events {
			fmt.Fprintf(w, "  entry %d: %s\n", event.RegistrySize, event.Message)
		}
		fmt.Fprintf(&summaries, "%s: %d entries, head hash %x, %d epochs; listed changes: %d; replaced quorums: %d\n",
			name, log.Size, log.HeadHash, log.EpochCount, len(log.Changes), replacementCount)
	}
	if r.Comparison != nil {
		for _, fact := range r.Comparison.LostFacts {
			fmt.Fprintf(w, "Lost in the %s: %s\n", r.Comparison.Relation, fact)
		}
	}
	fmt.Fprintln(w, summaries.String()+escapeControlCharacters(r.Message))
}
