package storage

import (
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestLostManifestIsReplacedWithoutReadingIndexedSegments(t *testing.T) {
	t.Parallel()
	for kind, applyDamage := range damageKinds {
		fileSystem, m := buildModelStore(t, 1)
		m.store = openMemoryStore(t, fileSystem)
		require.NoError(t, m.store.Close())
		stored := m.store.manifest.Load()
		m.store.saveManifestCopy()
		applyDamage(fileSystem, manifestName, 0)
		fileSystem.setReadHook(func(name string, _, _ int64) error {
			if found, isSegment := parseSegmentName(name); isSegment && found.base < stored.getActiveSegment().base {
				t.Errorf("Open read %s after the manifest was %s", name, kind)
			}
			return nil
		})
		openMemoryStore(t, fileSystem).closeStore()
		fileSystem.setReadHook(nil)
		m.verifyRepair(fileSystem, OriginSalvaged)
	}
}

func TestManifestCopyOfAnyAgeLosesNoRecord(t *testing.T) {
	t.Parallel()
	fileSystem := formatMemoryFS(t, 1)
	m := newIndexModel(t, 1, openMemoryStore(t, fileSystem))
	foreign := formatMemoryFS(t, 2)
	copies := [][]byte{nil, []byte(strings.Repeat("torn", 50)), foreign.getFile(manifestName)}
	for step := range 24 {
		m.writeBatch(40)
		if step%4 == 3 {
			m.pruneRandomRange()
			m.store.waitForPrune(m.pruned)
		}
		copies = append(copies, fileSystem.getFile(manifestName))
	}
	waitUntil(t, "the compactor has saved a copy", func() bool { return len(fileSystem.findNames(manifestCopyName)) > 0 })
	m.store.closeStore()
	for _, content := range copies {
		image := fileSystem.simulateCrash(1)
		image.setFile(manifestCopyName, content)
		image.removeDurably(manifestName)
		store := openRepairingStore(t, image)
		require.Equal(t, "origin", store.GetOrigin(), OriginSalvaged)
		store.Prune(m.pruned)
		m.withStore(store).verifyEveryKey()
		store.closeStore()
	}
}
