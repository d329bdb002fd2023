package main

import (
	"encoding/binary"
	"errors"
	"log"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/wilhaven/qcmesh/internal/storage"
)

// pebbleStore is the rejected design: values in a log, and key -> (fingerprint, offset, length) in
// Pebble. Pebble's own log is off, because the index could be replayed from the value log.
type pebbleStore struct {
	*plainLog
	database          *pebble.DB
	key, entry, value []byte
}

func openPebbleStore(directory string, onDurable func(storage.Position)) (*pebbleStore, error) {
	options := &pebble.Options{DisableWAL: true, CacheSize: 48 << 20, MemTableSize: 16 << 20, FormatMajorVersion: pebble.FormatNewest}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	database, err := pebble.Open(filepath.Join(directory, "index"), options)
	if err != nil {
		return nil, err
	}
	values, err := openPlainLog(directory, onDurable)
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return &pebbleStore{plainLog: values, database: database}, nil
}

func (s *pebbleStore) encodeKey(key storage.Key) []byte {
	s.key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(s.key[:0], key.Space), key.Round)
	return s.key
}

type pebbleEntry struct{ fingerprint, offset, length uint64 }

func (s *pebbleStore) findEntry(key storage.Key) (result pebbleEntry, found bool, err error) {
	data, closer, err := s.database.Get(s.encodeKey(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return result, false, nil
	}
	if err != nil {
		return result, false, err
	}
	result = pebbleEntry{binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[8:]), binary.BigEndian.Uint64(data[16:])}
	return result, true, closer.Close()
}

func (s *pebbleStore) Get(key storage.Key) ([]byte, error) {
	entry, found, err := s.findEntry(key)
	if !found || err != nil {
		return nil, err
	}
	s.value = slices.Grow(s.value[:0], int(entry.length))[:entry.length]
	return s.value, s.readValue(s.value, int(entry.offset))
}

func (s *pebbleStore) GetFingerprint(key storage.Key) (uint64, bool, error) {
	entry, found, err := s.findEntry(key)
	return entry.fingerprint, found, err
}

func (s *pebbleStore) Put(key storage.Key, fingerprint uint64, value []byte) storage.Position {
	end, length := s.plainLog.Put(key, fingerprint, value), uint64(len(value))
	s.entry = s.entry[:0]
	for _, field := range [...]uint64{fingerprint, uint64(end) - length, length} {
		s.entry = binary.BigEndian.AppendUint64(s.entry, field)
	}
	if err := s.database.Set(s.encodeKey(key), s.entry, pebble.NoSync); err != nil {
		log.Fatal(err)
	}
	return end
}

func (s *pebbleStore) Close() error { return errors.Join(s.plainLog.Close(), s.database.Close()) }
