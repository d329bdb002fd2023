package main

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/base/outputfile"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const signerFlagUsage = "lineage ID or base64 public key of the signer"

func newEvidenceCommand(global *globalOptions) *cobra.Command {
	return newParentCommand("evidence", "List, watch, export and verify proofs of equivocation, and find the affected releases",
		newEvidenceListCommand(global), newEvidenceWatchCommand(global), newEvidenceExportCommand(global), newEvidenceVerifyCommand(global), newExposureCommand(global))
}

func formatBase64(value []byte) string { return base64.StdEncoding.EncodeToString(value) }

func formatEvidenceState(state qcmeshv1.EvidenceState) string {
	return strings.ToLower(strings.TrimPrefix(state.String(), "EVIDENCE_STATE_"))
}

func formatEvidenceRow(proof *qcmeshv1.Evidence) string {
	return fmt.Sprintf("%s\t%s\t%s\t%d\t%d\t%s", proof.Id, formatEvidenceState(proof.State), proof.Committee, proof.Epoch, proof.Round, formatBase64(proof.PublicKey))
}

func newEvidenceListCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the signers with evidence against them, and the revoked ones", Args: cobra.NoArgs}
	return global.bindEvidenceReader(command, func(ctx context.Context, mesh *meshclient.Observer, list *qcmeshv1.ListEvidenceResponse) error {
		revocations, err := mesh.FetchRevocations(ctx)
		if err != nil {
			return err
		}
		if len(revocations) > 0 {
			list.RevocationList = &qcmeshv1.RevocationList{Revocations: revocations}
		}
		return global.printResult(list, func(w io.Writer) {
			fmt.Fprintln(w, "SIGNER\tSTATE\tCOMMITTEE\tEPOCH\tROUND\tPUBLIC KEY")
			for _, proof := range list.Evidence {
				fmt.Fprintln(w, formatEvidenceRow(proof))
			}
			if len(revocations) > 0 {
				fmt.Fprintln(w, "\nREVOKED\tSTATE\tBY THE REVOCATION OF\tPUBLIC KEY")
			}
			for _, revoked := range revocations {
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", revoked.Id, formatEvidenceState(revoked.State), revoked.RevokedId, cmp.Or(formatBase64(revoked.PublicKey), "none"))
			}
		})
	})
}

func newEvidenceExportCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "export", Short: "Write proofs as JSON, for \"evidence verify\" and \"restore\"", Args: cobra.NoArgs}
	signer := command.Flags().String("signer", "", signerFlagUsage+" (default all)")
	outputPath := command.Flags().String("output", "", "`file` for the proofs, which keeps those that it has (default standard output)")
	return global.bindEvidenceReader(command, func(_ context.Context, _ *meshclient.Observer, list *qcmeshv1.ListEvidenceResponse) error {
		if *signer == "" {
			return exportEvidence(*outputPath, list)
		}
		for _, proof := range list.Evidence {
			if proof.Id == *signer || formatBase64(proof.PublicKey) == *signer {
				return exportEvidence(*outputPath, &qcmeshv1.ListEvidenceResponse{Evidence: []*qcmeshv1.Evidence{proof}})
			}
		}
		return fmt.Errorf("there is no evidence against signer %q", *signer)
	})
}

// exportEvidence writes list, and the proofs that the file at path already has.
func exportEvidence(path string, list *qcmeshv1.ListEvidenceResponse) error {
	return writeOutput(path, evidenceFormat, func(output io.Writer) error {
		if err := checkNoWatchAppends(path); err != nil {
			return err
		}
		if outputfile.HasContent(path) {
			missing, err := apiconvert.ListMissingEvidence(path, list.Evidence)
			if err != nil {
				return err
			}
			if len(missing) > 0 {
				printProgress("Kept %d proofs that %s has and this export lacks.", len(missing), path)
			}
			list.Evidence = append(list.Evidence, missing...)
		}
		return writeJSON(output, list)
	})
}

// proofCheck omits the file's lineage ID, which the signatures do not cover.
type proofCheck struct {
	PublicKey string `json:"publicKey"`
	Valid     bool   `json:"valid"`
	Message   string `json:"message"`
}

func newEvidenceVerifyCommand(global *globalOptions) *cobra.Command {
	var meshName string
	command := &cobra.Command{
		Use:   "verify FILE...",
		Short: "Check exported proofs offline; the exit status is 1 if one is invalid",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			proofs, err := apiconvert.ReadEvidence(paths...)
			if err != nil {
				return err
			}
			if len(proofs) == 0 {
				return errors.New("the input holds no proof")
			}
			checks, areAllValid := make([]proofCheck, len(proofs)), true
			for index, proof := range proofs {
				checks[index] = proofCheck{proof.PublicKey.String(), true, fmt.Sprintf("valid: signed two digests for mesh %q, %s", proof.Mesh, proof.Key)}
				if err := meshclient.CheckEvidence(proof, meshName); err != nil {
					checks[index].Valid, checks[index].Message, areAllValid = false, "INVALID: "+err.Error(), false
				}
			}
			return global.printAnswer(areAllValid, exitNegative, map[string]any{"valid": areAllValid, "proofs": checks}, func(w io.Writer) {
				for _, check := range checks {
					fmt.Fprintf(w, "%s\t%s\n", check.PublicKey, check.Message)
				}
			})
		},
	}
	command.Flags().StringVar(&meshName, "mesh", "", "also require this mesh name")
	return command
}
