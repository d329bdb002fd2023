package storage

// manifestCopyName is a recent manifest, which saves Open from reading the whole log if the
// manifest is damaged. The manifest does not list it, and it may be missing, torn or out of date.
const manifestCopyName = "MANIFEST.copy"

func (s *Store) saveManifestCopy() {
	s.directory.overwriteFile(manifestCopyName, encodeManifest(s.manifest.Load())) //nolint:errcheck // The copy only makes a salvage faster.
}

// replaceDamagedManifest returns the copy, if that is intact and belongs to the segments, or else nil. The salvage
// that follows treats the copy like any manifest that is older than the other files.
func (r *recovery) replaceDamagedManifest() (*manifest, error) {
	if err := r.files.checkOneLog(); err != nil {
		return nil, err
	}
	copied, err := r.directory.readManifest(manifestCopyName)
	if err != nil || len(r.files.segments) == 0 || r.files.excludeForeignFiles(copied) != nil {
		return nil, r.markDamaged(manifestName)
	}
	return copied, r.markDamaged(unknownFileName)
}
