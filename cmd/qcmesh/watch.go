package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/base/outputfile"
	"github.com/wilhaven/qcmesh/internal/base/textfile"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// resumeFile is the content of --resume-file.
type resumeFile struct {
	Version     int    `json:"version"`
	ResumeToken string `json:"resumeToken"`
}

const resumeFileVersion = 1

var resumeFileFormat = outputfile.Format{Name: "a resume file", Recognize: func(path string) error {
	_, err := readResumeToken(path)
	return err
}}

// readResumeToken returns an empty token if path is empty, or names a missing or empty file.
func readResumeToken(path string) (string, error) {
	if !outputfile.HasContent(path) {
		return "", nil
	}
	content, err := textfile.Read(path)
	if err != nil {
		return "", err
	}
	var file resumeFile
	if json.Unmarshal(content, &file) != nil || file.Version != resumeFileVersion || file.ResumeToken == "" {
		return "", fmt.Errorf("--resume-file %s is invalid, expected a JSON object with version %d and a resumeToken", path, resumeFileVersion)
	}
	return file.ResumeToken, nil
}

// saveResumeToken first makes the output durable, so a crash can repeat a proof but not skip one.
func saveResumeToken(path, token string, syncOutput func() error) error {
	// EINVAL means a terminal.
	if err := syncOutput(); err != nil && !errors.Is(err, syscall.EINVAL) {
		return err
	}
	return writeJSONOutput(path, resumeFileFormat, resumeFile{resumeFileVersion, token})
}

func newEvidenceWatchCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "watch",
		Short: "Print every proof, and then each new one, until interrupted",
		Long: "Print every proof, and then each new one, until interrupted. A line has the columns of \"evidence list\",\n" +
			"separated by tabs, or with --json the whole proof. The command waits through any outage,\n" +
			"but exits if no known verifier answers after its own pause, because all may have moved.",
		Args: cobra.NoArgs,
	}
	resumePath := command.Flags().String("resume-file", "", "`file` that records what was printed, so that the next run continues from there")
	options := addTimeoutFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		resumeToken, err := readResumeToken(*resumePath)
		if err != nil {
			return err
		}
		if !signal.Ignored(syscall.SIGHUP) { // A closed terminal must also let the journal's completion finish.
			ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGHUP)
			defer stop()
			context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, stop) }) // A later SIGHUP ends a blocked write.
			command.SetContext(ctx)
		}
		output, err := openLineWriter(os.Stdout)
		if err != nil {
			return err
		}
		journal := startJournalFollower(command.Context(), global.directory, *options)
		defer journal.close()
		err = meshclient.WatchEvidence(command.Context(), global.directory, *options, resumeToken, func(page *qcmeshv1.ListEvidenceResponse) error {
			if page.GetRestarted() {
				printProgress("warning: a restore has changed the earlier proofs, so all proofs follow again")
			}
			if len(page.Evidence) > 0 {
				journal.requestCompletion()
			}
			saveProofs(global.directory, page.Evidence)
			if err := global.printEvidenceLines(output, page.Evidence); err != nil || *resumePath == "" {
				return err
			}
			return saveResumeToken(*resumePath, page.GetResumeToken(), func() error { return output.waitForDelivery(command.Context()) })
		})
		if errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	}
	return command
}

func (g *globalOptions) printEvidenceLines(w io.Writer, proofs []*qcmeshv1.Evidence) error {
	for _, proof := range proofs {
		line := []byte(formatEvidenceRow(proof))
		if g.json {
			indented, err := formatJSON(proof)
			if err != nil {
				return err
			}
			line, err = json.Marshal(json.RawMessage(indented))
			if err != nil {
				return err
			}
		}
		if _, err := fmt.Fprintf(w, "%s\n", line); err != nil {
			return err
		}
	}
	return nil
}
