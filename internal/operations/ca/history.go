package ca

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/textfile"
)

// NameMeshInHistory starts the HistoryFile of directory, if there is one, with the mesh URI. An
// external CA may also serve other meshes, whose receipts that file must not verify.
func (ca *CA) NameMeshInHistory(directory string) error {
	path := filepath.Join(directory, HistoryFile)
	content, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) || bytes.Contains(content, []byte(ca.MeshURI)) {
		return nil
	}
	if err != nil {
		return err
	}
	return errors.Join(atomicfile.Write(path, fmt.Appendf(nil, "%s\n%s", ca.MeshURI, content), 0o644), atomicfile.SyncDirectory(directory))
}
