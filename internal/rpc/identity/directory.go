package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// CheckOutputDirectory fails if saving credentials to directory would replace a
// key, or a certificate that is not from this CA.
func (ca *CA) CheckOutputDirectory(directory string) error {
	if err := checkKeyAbsent(directory); err != nil {
		return err
	}
	if existing, err := readAuthority(directory); !errors.Is(err, fs.ErrNotExist) && (err != nil || !existing.Equal(ca.certificate)) {
		return fmt.Errorf("refusing to overwrite %s, which is not this mesh's CA", filepath.Join(directory, caFile))
	}
	if leaf, err := readLeaf(directory); !errors.Is(err, fs.ErrNotExist) && (err != nil || leaf.CheckSignatureFrom(ca.certificate) != nil) {
		return fmt.Errorf("refusing to overwrite %s, which this mesh's CA did not issue", filepath.Join(directory, certificateFile))
	}
	return nil
}

func checkKeyAbsent(directory string) error {
	path := filepath.Join(directory, keyFile)
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s: file exists, and a key is never overwritten", path)
	}
	return nil
}
