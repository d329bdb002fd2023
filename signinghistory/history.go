package signinghistory

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/wilhaven/qcmesh/certificate"
)

// DirectoryVariable is the environment variable that replaces the default directory.
const DirectoryVariable = "QCMESH_SIGNING_HISTORY"

// ErrDamaged reports a history that may have lost a digest, and so permits no signature.
var ErrDamaged = errors.New("the signing history is damaged")

// ErrMissing reports a directory without a history, such as the mount point of a volume that is not mounted.
var ErrMissing = errors.New("the directory has no signing history")

// ConflictError reports that the history has another digest for the same signer and decision key.
type ConflictError struct {
	Mesh string
	Key  certificate.Key
	// Signer is nil if RecordedDigest was recorded for any key.
	Signer                          *certificate.PublicKey
	RecordedDigest, RequestedDigest certificate.Digest
}

func (e *ConflictError) Error() string {
	signer := "an unnamed key"
	if e.Signer != nil {
		signer = "key " + e.Signer.String()
	}
	return fmt.Sprintf("refusing digest %s for mesh %q, %s, because digest %s is already recorded for %s",
		e.RequestedDigest, e.Mesh, e.Key, e.RecordedDigest, signer)
}

// History is a durable set of signed digests. Goroutines and processes may use one directory
// concurrently, and may be killed at any point. It holds no resource between calls.
type History struct {
	// AllowEquivocation records a second digest instead of refusing it. It is for tests.
	AllowEquivocation bool

	directory string
	isNew     bool
}

// GetDefaultDirectory returns the directory that "qcmesh sign" uses without --history: the value
// of DirectoryVariable, or else .qcmesh/signing-history in the user's home directory.
func GetDefaultDirectory() (string, error) {
	directory := os.Getenv(DirectoryVariable)
	if directory == "" {
		// XDG_STATE_HOME is not used: a shell often has it and a scheduled job does not, which would give a key two histories.
		home, err := os.UserHomeDir()
		if err != nil {
			return "", fmt.Errorf("locate the signing history: %w, and neither is $%s", err, DirectoryVariable)
		}
		directory = filepath.Join(home, ".qcmesh", "signing-history")
	}
	if !filepath.IsAbs(directory) {
		return "", fmt.Errorf("the signing history is %q, expected an absolute path in $%s or as the home directory", directory, DirectoryVariable)
	}
	return directory, nil
}

// Open opens the history in directory, and creates one if directory is missing or empty.
// A lost volume or a wrong path looks the same, so call it only to set up a key that has never signed,
// and otherwise OpenExisting. ctx bounds the wait for the history's lock.
func Open(ctx context.Context, directory string) (*History, error) {
	return openHistoryWith(ctx, directory, openDirectory)
}

// OpenExisting is Open that creates nothing. Without a history in directory, its error wraps ErrMissing.
func OpenExisting(ctx context.Context, directory string) (*History, error) {
	return openHistoryWith(ctx, directory, openExistingDirectory)
}

func openHistoryWith(ctx context.Context, directory string, open func(context.Context, string) (isNew bool, err error)) (_ *History, err error) {
	if directory == "" {
		return nil, errors.New("the directory of the signing history is empty, expected a path")
	}
	history := &History{}
	if history.directory, err = filepath.Abs(directory); err == nil {
		history.isNew, err = open(ctx, history.directory)
	}
	if err != nil {
		return nil, fmt.Errorf("open signing history %s: %w", directory, err)
	}
	return history, nil
}

// IsNew reports whether Open created the history. If a key has signed before, its
// history was lost or is in another directory.
func (h *History) IsNew() bool { return h.isNew }

// Record durably records that signers sign digest for mesh and key. Release a signature, or
// pass the bytes to a hardware key, only after it has returned nil. The same digest may be
// recorded again. If any signer has another digest, Record records nothing and its error
// wraps a *ConflictError. ctx bounds the wait for the history's lock.
//
// Without signers, the digest is recorded for any key: it conflicts with every other digest,
// earlier or later.
func (h *History) Record(ctx context.Context, mesh string, key certificate.Key, digest certificate.Digest, signers ...certificate.PublicKey) error {
	if err := errors.Join(certificate.ValidateName("mesh", mesh), certificate.ValidateName("committee", key.Committee)); err != nil {
		return err
	}
	err := runLocked(ctx, h.directory, func() error {
		stored := &record{mesh: mesh, key: key}
		name := stored.getName()
		path := getRecordPath(h.directory, name)
		if err := h.readRecord(path, stored); err != nil {
			return err
		}
		index, err := readShardIndex(h.directory, name[:1])
		if err != nil {
			return err
		}
		if index.hasMoreEntries(name, len(stored.entries)) {
			return fmt.Errorf("%w: %s, the record of mesh %q, %s, was deleted or replaced by an older copy; sign under another round", ErrDamaged, path, mesh, key)
		}
		for _, requested := range listEntries(digest, signers) {
			if err := stored.checkConflict(requested); err != nil && !h.AllowEquivocation {
				return err
			}
			stored.addEntry(requested)
		}
		// An unchanged record is written too, because its writer may have been killed before its sync.
		if err := writeDurably(path, stored.encode()); err != nil {
			return err
		}
		// The index follows, so a kill leaves no line without its record.
		index.addRecord(name, len(stored.entries))
		return index.write(h.directory)
	})
	if err != nil {
		return fmt.Errorf("signing history %s: %w", h.directory, err)
	}
	return nil
}

// readRecord leaves stored without entries if its decision key has none.
func (h *History) readRecord(path string, stored *record) error {
	if err := checkDirectory(h.directory); err != nil {
		return err
	}
	// Lstat, because a dangling symbolic link is no proof that the record is absent.
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := stored.decode(content); err != nil {
		return fmt.Errorf("%w: %s, the record of mesh %q, %s, %w", ErrDamaged, path, stored.mesh, stored.key, err)
	}
	return nil
}

// Sign records the certificate's digest for signer, and only then adds signer's signature for mesh.
// signer is an ed25519.PrivateKey, or a hardware key whose public key is an ed25519.PublicKey.
func (h *History) Sign(ctx context.Context, mesh string, signed *certificate.Certificate, signer crypto.Signer) error {
	publicKey, isEd25519 := signer.Public().(ed25519.PublicKey)
	if !isEd25519 || len(publicKey) != ed25519.PublicKeySize {
		return fmt.Errorf("signer has a public key of type %T, expected an ed25519.PublicKey of %d bytes", signer.Public(), ed25519.PublicKeySize)
	}
	if err := h.Record(ctx, mesh, signed.Key, signed.HeadDigest, certificate.PublicKey(publicKey)); err != nil {
		return err
	}
	message := certificate.AppendSignedBytes(nil, mesh, signed.Key, signed.HeadDigest)
	value, err := signer.Sign(rand.Reader, message, crypto.Hash(0))
	if err != nil {
		return fmt.Errorf("sign digest %s: %w", signed.HeadDigest, err)
	}
	if !ed25519.Verify(publicKey, message, value) {
		return fmt.Errorf("signer returned an invalid signature of digest %s, expected Ed25519 without prehashing", signed.HeadDigest)
	}
	added := certificate.Signature{PublicKey: certificate.PublicKey(publicKey), Signature: certificate.SignatureBytes(value)}
	signed.Signatures = append(signed.Signatures, added)
	return nil
}
