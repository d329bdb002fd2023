package demo

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/fileowner"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// Example describes the committee that InstallExample registered.
type Example struct {
	Committee string `json:"committee"`
	Epoch     uint64 `json:"epoch,string"`
	// Directory holds signer-NN.pem, registry.jsonl and certificate.json.
	Directory string `json:"directory"`
	// CertificatePath is a quorum certificate for round 0.
	CertificatePath string `json:"certificatePath"`
}

// InstallExample registers the committee "example" on a running mesh, and writes
// its files to the subdirectory "example". A later call uses the same keys.
func InstallExample(ctx context.Context, meshDirectory string) (*Example, error) {
	authority, err := admin.Open(meshDirectory)
	if err != nil {
		return nil, err
	}
	defer authority.Close()
	committee := NewCommittee(authority.GetMeshName(), "example")
	directory := filepath.Join(meshDirectory, committee.Name)
	if err := committee.loadOrSaveKeys(directory); err != nil {
		return nil, err
	}
	example := &Example{Committee: committee.Name, Epoch: committee.Epoch, Directory: directory, CertificatePath: filepath.Join(directory, "certificate.json")}
	update := committee.BuildUpdate()
	var registryFile bytes.Buffer
	if err := registryfile.Write(&registryFile, update); err != nil {
		return nil, err
	}
	signed := apiconvert.CertificateToProto(committee.SignRelease(0, "example release", 0, Threshold))
	certificateFile, err := protojson.MarshalOptions{Multiline: true, EmitDefaultValues: true}.Marshal(signed)
	if err != nil {
		return nil, err
	}
	if _, err := authority.Apply(ctx, update); err != nil {
		return nil, err
	}
	return example, errors.Join(
		fileowner.WriteFile(filepath.Join(directory, "registry.jsonl"), registryFile.Bytes(), 0o600),
		fileowner.WriteFile(example.CertificatePath, append(certificateFile, '\n'), 0o600))
}

func (c *Committee) loadOrSaveKeys(directory string) error {
	if err := fileowner.MakeDirectories(directory, 0o700); err != nil {
		return err
	}
	for index, key := range c.Keys {
		path := filepath.Join(directory, formatSignerName(index)+".pem")
		err := ca.WritePrivateKey(path, key)
		if errors.Is(err, fs.ErrExist) {
			c.Keys[index], err = credentials.ReadPrivateKey[ed25519.PrivateKey](path)
		}
		if err != nil {
			return err
		}
	}
	// The keys are registered next, and cannot be replaced afterwards.
	return atomicfile.SyncDirectory(directory)
}
