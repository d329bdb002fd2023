package main

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/outputfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/receipt"
)

// newReceiptFormat recognizes the receipts of one acceptance. That of another may be
// its only proof, since a sealed or pruned key gets no new receipt.
func newReceiptFormat(key certificate.Key, headDigest certificate.Digest) outputfile.Format {
	return outputfile.Format{Name: "a receipt for this certificate", Recognize: func(path string) error {
		saved, err := receipt.ReadFile(path)
		if err == nil && (saved.Key != key || saved.HeadDigest != headDigest) {
			return fmt.Errorf("it is the receipt for %s, head digest %s", saved.Key, saved.HeadDigest)
		}
		return err
	}}
}

func checkReceiptPath(path string, signed *certificate.Certificate) error {
	if path == "" || path == "-" {
		return fmt.Errorf("--receipt is %q, expected the path of a file; with --json, standard output also has the receipt", path)
	}
	return newReceiptFormat(signed.Key, signed.HeadDigest).Check(path)
}

func writeReceipt(path string, r *certificate.Receipt) error {
	content, err := receipt.Marshal(r)
	if err != nil {
		return err
	}
	return newReceiptFormat(r.Key, r.HeadDigest).Write(path, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

// receiptCheck is the outcome for one file. An invalid receipt proves nothing, so it has no Acceptance.
type receiptCheck struct {
	File       string            `json:"file"`
	Valid      bool              `json:"valid"`
	Message    string            `json:"message"`
	Acceptance *provenAcceptance `json:"acceptance,omitempty"`
}

type provenAcceptance struct {
	Mesh         string    `json:"mesh"`
	GenesisHash  string    `json:"genesisHash"`
	Committee    string    `json:"committee"`
	Epoch        uint64    `json:"epoch,string"`
	Round        uint64    `json:"round,string"`
	HeadDigest   string    `json:"headDigest"`
	Threshold    int       `json:"threshold"`
	Signers      []string  `json:"signers"`
	Client       string    `json:"client"`
	Time         time.Time `json:"time"`
	LastVoteTime time.Time `json:"lastVoteTime"`
	Replicas     int       `json:"replicas"`
	Owners       []string  `json:"owners"`
}

func newReceiptCommand(global *globalOptions) *cobra.Command {
	return newParentCommand("receipt", "Check receipts of acceptances", newReceiptVerifyCommand(global))
}

func newReceiptVerifyCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE... --ca FILE",
		Short: "Check receipts offline; the exit status is 1 if one is invalid",
		Args:  cobra.MinimumNArgs(1),
	}
	caPath := command.Flags().String("ca", "", "`file` with the mesh's CA certificates, such as ca.pem of any identity")
	revokedPath := command.Flags().String("revoked-nodes", "", "reject votes dated after their key's removal in this `file` (default: the revoked-nodes.json that belongs to --ca)")
	meshName := command.Flags().String("mesh", "", "also require this mesh name")
	replicas := command.Flags().Uint8("replicas", 0, "also require this group size (default: as the node certificates state)")
	genesisHash := command.Flags().BytesHex("genesis-hash", nil, "the mesh's genesis `hash`, in hexadecimal (default: from the CA file, or the cert.pem beside it)")
	requireFlags(command, "ca")
	command.RunE = func(_ *cobra.Command, paths []string) error {
		checker, err := receipt.LoadChecker(*caPath)
		if err != nil {
			return err
		}
		if command.Flags().Changed("revoked-nodes") {
			if err := checker.LoadRevokedNodes(*revokedPath); err != nil {
				return err
			}
		}
		checker.Mesh, checker.Replicas = *meshName, int(*replicas)
		if command.Flags().Changed("genesis-hash") {
			if err := setGenesisHash(checker, *genesisHash, *caPath); err != nil {
				return err
			}
		}
		checks, areAllValid := make([]receiptCheck, len(paths)), true
		for index, path := range paths {
			checks[index] = checkReceiptFile(checker, path)
			areAllValid = areAllValid && checks[index].Valid
		}
		return global.printAnswer(areAllValid, exitNegative, map[string]any{"valid": areAllValid, "receipts": checks}, func(w io.Writer) {
			for _, check := range checks {
				printReceiptCheck(w, check)
			}
		})
	}
	return command
}

// setGenesisHash fails if typed contradicts the hash that checker got from caPath.
func setGenesisHash(checker *receipt.Checker, typed []byte, caPath string) error {
	loaded := checker.GenesisHash
	if len(typed) != len(loaded) {
		return fmt.Errorf("--genesis-hash has %d bytes, expected %d", len(typed), len(loaded))
	}
	checker.GenesisHash = [32]byte(typed)
	if loaded != [32]byte{} && loaded != checker.GenesisHash {
		return fmt.Errorf("--genesis-hash is %x, but %s belongs to the mesh with genesis hash %x", typed, caPath, loaded)
	}
	return nil
}

func checkReceiptFile(checker *receipt.Checker, path string) receiptCheck {
	r, err := receipt.ReadFile(path)
	if err == nil {
		err = checker.Check(r)
	}
	if errors.Is(err, receipt.ErrUnknownReplicas) {
		err = fmt.Errorf("%w; if it is, pass --replicas %d", err, r.Replicas)
	}
	if errors.Is(err, receipt.ErrUnknownMesh) {
		err = fmt.Errorf("%w; pass the ca.pem inside a client's or the admin directory, or --genesis-hash", err)
	}
	if err != nil {
		return receiptCheck{File: path, Message: "INVALID: " + err.Error()}
	}
	proven := &provenAcceptance{
		Mesh: r.Mesh, GenesisHash: formatBase64(r.GenesisHash[:]), Committee: r.Committee, Epoch: r.Epoch, Round: r.Round,
		HeadDigest: r.HeadDigest.String(), Threshold: r.Threshold, Client: r.Client, Replicas: r.Replicas,
	}
	proven.Time, proven.LastVoteTime = r.Times()
	for _, signer := range r.Signers {
		proven.Signers = append(proven.Signers, signer.String())
	}
	for index := range r.Votes {
		owner := topology.NodeID(r.Votes[index].Node).String()
		if generation := r.Votes[index].KeyGeneration; generation != 0 {
			owner += fmt.Sprintf(" (key generation %d)", generation)
		}
		proven.Owners = append(proven.Owners, owner)
	}
	return receiptCheck{path, true, fmt.Sprintf("valid: mesh %q accepted %s", r.Mesh, r.Key), proven}
}

func printReceiptCheck(w io.Writer, check receiptCheck) {
	fmt.Fprintf(w, "%s: %s\n", escapeControlCharacters(check.File), escapeControlCharacters(check.Message))
	a := check.Acceptance
	if a == nil {
		return
	}
	fmt.Fprintf(w, "  Head digest\t%s\n", a.HeadDigest)
	fmt.Fprintf(w, "  Time\t%s (last vote %v later)\n", a.Time.Format(time.RFC3339Nano), a.LastVoteTime.Sub(a.Time))
	fmt.Fprintf(w, "  Requested by\t%s\n", a.Client)
	fmt.Fprintf(w, "  Saved by\t%d of %d owners: %s\n", len(a.Owners), a.Replicas, strings.Join(a.Owners, ", "))
	fmt.Fprintf(w, "  Counted signers\t%d, threshold %d\n", len(a.Signers), a.Threshold)
	for _, signer := range a.Signers {
		fmt.Fprintf(w, "  \t%s\n", signer)
	}
}

// escapeControlCharacters keeps a file's name or content from printing lines of its own.
func escapeControlCharacters(text string) string {
	if strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsGraphic(character) }) {
		return strconv.QuoteToGraphic(text)
	}
	return text
}
