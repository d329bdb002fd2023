package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/outputfile"
	"github.com/wilhaven/qcmesh/internal/base/textfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/registryexport"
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
	receipt    *certificate.Receipt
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
	Version      int       `json:"version"`
	// PayloadChecked and Approval are set only with --payload and --registry.
	PayloadChecked bool                     `json:"payloadChecked"`
	Approval       *registryexport.Approval `json:"approval,omitempty"`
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
	revokedPath := command.Flags().String("revoked-nodes", "", "reject votes dated after their key's removal in this `file`, as in the revoked-nodes.json that belongs to --ca")
	meshName := command.Flags().String("mesh", "", "also require this mesh name")
	replicas := command.Flags().Uint8("replicas", 0, "also require this group size (default: as the node certificates state)")
	genesisHash := command.Flags().BytesHex("genesis-hash", nil, "the mesh's genesis `hash`, in hexadecimal (default: from the CA file, or the cert.pem beside it)")
	payloadPath := command.Flags().String("payload", "", "also require that the head digest is the SHA-256 of this `file`")
	registryPath := command.Flags().String("registry", "", "also recompute the membership and the weight from this `file` of \"qcmesh registry export\"")
	requireFlags(command, "ca")
	command.RunE = func(_ *cobra.Command, paths []string) error {
		if err := checkSingleStandardInput(append([]string{*payloadPath, *registryPath}, paths...)...); err != nil {
			return err
		}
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
		checks := make([]*receiptCheck, len(paths))
		for index, path := range paths {
			checks[index] = checkReceiptFile(checker, path)
		}
		if command.Flags().Changed("payload") {
			if err := checkPayload(*payloadPath, selectValid(checks)); err != nil {
				return fmt.Errorf("--payload: %w", err)
			}
		}
		if command.Flags().Changed("registry") {
			if err := checkApprovals(command.Context(), *registryPath, selectValid(checks)); err != nil {
				return fmt.Errorf("--registry: %w", err)
			}
		}
		areAllValid := len(selectValid(checks)) == len(checks)
		return global.printAnswer(areAllValid, exitNegative, map[string]any{"valid": areAllValid, "receipts": checks}, func(w io.Writer) {
			for _, check := range checks {
				printReceiptCheck(w, check)
			}
		})
	}
	return command
}

func selectValid(checks []*receiptCheck) []*receiptCheck {
	return slices.DeleteFunc(slices.Clone(checks), func(check *receiptCheck) bool { return !check.Valid })
}

func newInvalidCheck(path string, err error) *receiptCheck {
	return &receiptCheck{File: path, Message: "INVALID: " + err.Error()}
}

// checkPayload takes a pipe without a size, unlike hashPayload, because a truncated payload only fails the check.
func checkPayload(path string, checks []*receiptCheck) error {
	payload, err := textfile.Open(path)
	if err != nil {
		return err
	}
	defer payload.Close()
	hash := sha256.New()
	size, err := io.Copy(hash, payload)
	if err != nil {
		return err
	}
	digest := certificate.Digest(hash.Sum(nil))
	for _, check := range checks {
		check.Acceptance.PayloadChecked = true
		if check.receipt.HeadDigest != digest {
			*check = *newInvalidCheck(check.File, fmt.Errorf("headDigest is %s, but the %d bytes of %s have the SHA-256 %s; a byte order mark and line endings count too",
				check.receipt.HeadDigest, size, path, digest))
		}
	}
	return nil
}

func checkApprovals(ctx context.Context, registryPath string, checks []*receiptCheck) error {
	receipts := make([]*certificate.Receipt, len(checks))
	for index, check := range checks {
		receipts[index] = check.receipt
	}
	results, err := registryexport.Replayer{ReportProgress: printProgress}.CheckReceipts(ctx, registryPath, receipts)
	for index, result := range results {
		checks[index].Acceptance.Approval = result.Approval
		if result.Err != nil {
			*checks[index] = *newInvalidCheck(checks[index].File, result.Err)
		}
	}
	return err
}

func checkGenesisHashLength(typed []byte) error {
	if len(typed) != sha256.Size {
		return fmt.Errorf("--genesis-hash has %d bytes, expected %d", len(typed), sha256.Size)
	}
	return nil
}

// setGenesisHash fails if typed contradicts the hash that checker got from caPath.
func setGenesisHash(checker *receipt.Checker, typed []byte, caPath string) error {
	loaded := checker.GenesisHash
	if err := checkGenesisHashLength(typed); err != nil {
		return err
	}
	checker.GenesisHash = [32]byte(typed)
	if loaded != [32]byte{} && loaded != checker.GenesisHash {
		return fmt.Errorf("--genesis-hash is %x, but %s belongs to the mesh with genesis hash %x", typed, caPath, loaded)
	}
	return nil
}

func checkReceiptFile(checker *receipt.Checker, path string) *receiptCheck {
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
		return newInvalidCheck(path, err)
	}
	proven := &provenAcceptance{
		Mesh: r.Mesh, GenesisHash: formatBase64(r.GenesisHash[:]), Committee: r.Committee, Epoch: r.Epoch, Round: r.Round,
		HeadDigest: r.HeadDigest.String(), Threshold: r.Threshold, Client: r.Client, Replicas: r.Replicas, Version: r.Version(),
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
	return &receiptCheck{path, true, fmt.Sprintf("valid: mesh %q accepted %s", r.Mesh, r.Key), proven, r}
}

func printReceiptCheck(w io.Writer, check *receiptCheck) {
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
	var recomputed []string
	if a.Version > 1 {
		recomputed = append(recomputed, "the signers' signatures")
	}
	if a.PayloadChecked {
		recomputed = append(recomputed, "the payload's digest")
	}
	if a.Approval != nil {
		printApproval(w, a.Approval, a.Threshold)
		recomputed = append(recomputed, "the membership", "the weight")
	} else {
		for _, signer := range a.Signers {
			fmt.Fprintf(w, "  \t%s\n", signer)
		}
	}
	if len(recomputed) > 0 {
		fmt.Fprintf(w, "  Also verified\t%s\n", strings.Join(recomputed, ", "))
	}
}

func printApproval(w io.Writer, approval *registryexport.Approval, threshold int) {
	for _, signer := range approval.Signers {
		status := ""
		if signer.CurrentStatus != certificate.SignerStatusCounted.String() {
			status = " (now " + signer.CurrentStatus + ")"
		}
		fmt.Fprintf(w, "  \t%s %s%s\n", formatBase64(signer.PublicKey), signer.ID, status)
	}
	if approval.CurrentWeight < len(approval.Signers) {
		fmt.Fprintf(w, "  Weight now\t%d, threshold %d: later facts in the registry have lowered it\n", approval.CurrentWeight, threshold)
	}
	fmt.Fprintf(w, "  Committee\t%d of %d; changes up to this epoch: %d; replaced quorums: %d\n", threshold, approval.MemberCount, approval.ChangeCount, approval.ReplacementCount)
	for _, change := range approval.Changes {
		fmt.Fprintf(w, "  \t%s\n", change)
	}
}

// escapeControlCharacters keeps a file's name or content from printing lines of its own.
func escapeControlCharacters(text string) string {
	if strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsGraphic(character) }) {
		return strconv.QuoteToGraphic(text)
	}
	return text
}
