package storage

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// A Damage may be missing, but never incomplete: each key has its latest version or is listed with it.
func TestDamageListsEveryLostRecord(t *testing.T) {
	identifiedCounts := map[string]int{}
	for seed := range uint64(400) {
		random, fileSystem := rand.New(rand.NewPCG(seed, 0)), formatMemoryFS(t, seed)
		store, latest := openMemoryStore(t, fileSystem), map[Key]uint64{}
		for fingerprint := range uint64(150) {
			key := Key{Round: random.Uint64N(100)}
			latest[key] = fingerprint
			if store.Put(key, fingerprint, make([]byte, 300)); random.IntN(8) == 0 {
				require.NoError(t, store.commitAndWait())
			}
		}
		require.NoError(t, store.commitAndWait())
		require.NoError(t, store.rotateAndFlush())
		store.Put(Key{Round: 100}, 0, nil) // so that the last commit, whose loss only the anchor shows, has no other key
		require.NoError(t, store.commitAndWait())
		end, crashed := store.GetEnd(), fileSystem.simulateCrash(1)
		if store.closeStore(); seed%2 == 0 {
			fileSystem = crashed
		}

		kind := [...]string{"byte", "sector", "truncation", "index"}[seed/2%4]
		names := fileSystem.findNames(".log")
		if names = names[:len(names)-1]; kind == "index" {
			names = fileSystem.findNames(".run")
		}
		names = slices.DeleteFunc(names, func(name string) bool { return len(fileSystem.getFile(name)) == 0 })
		name := names[random.IntN(len(names))]
		data := fileSystem.getFile(name)
		switch offset := random.IntN(len(data)); kind {
		case "sector":
			clear(data[offset/sectorSize*sectorSize:][:sectorSize])
		case "truncation":
			data = data[:offset]
		default:
			data[offset] ^= 1
		}
		fileSystem.setFile(name, data)

		thresholds := smallLimits
		thresholds.maxVerifiedSize = 1 << 30
		store = openStore(t, "store", fileSystem, &thresholds)
		if damage := store.GetDamage(); damage != nil {
			identifiedCounts[kind]++
			require.Equal(t, "end", damage.End, end)
			for key, expected := range latest {
				stored, isStored, err := store.GetFingerprint(key)
				require.NoError(t, err)
				isListed := slices.ContainsFunc(damage.Lost, func(lost Summary) bool { return lost.Key == key && lost.Fingerprint == expected })
				if isListed == (isStored && stored == expected) {
					t.Fatalf("seed %d: %+v has fingerprint %d, expected %d, and Lost is %+v", seed, key, stored, expected, damage.Lost)
				}
			}
		}
		store.closeStore()
	}
	for _, kind := range []string{"byte", "sector", "truncation", "index"} {
		if identifiedCounts[kind] < 50 {
			t.Errorf("%d of 100 damages of kind %s were identified, expected most", identifiedCounts[kind], kind)
		}
	}
}

func TestDamageIsUnknownWithoutAHeaderOrAnIndex(t *testing.T) {
	for offset, isExpected := range map[int]bool{4: false, headerSize: true} {
		fileSystem := formatMemoryFS(t, 1)
		store := openMemoryStore(t, fileSystem)
		store.Put(Key{Round: 1}, 1, make([]byte, 100))
		store.Put(Key{Round: 2}, 2, make([]byte, 100))
		store.closeStore()
		flipByte(fileSystem, fileSystem.findNames(".log")[0], offset)
		store = openMemoryStore(t, fileSystem)
		require.Equal(t, "presence of a Damage", store.GetDamage() != nil, isExpected)
		store.closeStore()
	}
}
