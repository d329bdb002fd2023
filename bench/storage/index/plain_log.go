package main

import (
	"encoding/binary"
	"hash/crc32"
	"log"
	"path/filepath"
	"sync"

	"github.com/wilhaven/qcmesh/internal/storage"
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// plainLog is a checksummed log with group commit, with the product's bytes and syncs per record.
// It has no segments, no recovery and no index, so it finds no key.
type plainLog struct {
	file      storage.File
	onDurable func(storage.Position)
	wake      chan struct{}
	writer    sync.WaitGroup

	mutex            sync.Mutex
	durable          int
	writing, pending []byte
}

func openPlainLog(directory string, onDurable func(storage.Position)) (*plainLog, error) {
	file, err := storage.OSFS{}.Create(filepath.Join(directory, "log"))
	if err != nil {
		return nil, err
	}
	l := &plainLog{file: file, onDurable: onDurable, wake: make(chan struct{}, 1)}
	l.writer.Go(func() {
		for range l.wake {
			if err := l.writeBatch(); err != nil {
				log.Fatal(err)
			}
		}
	})
	return l, nil
}

func (l *plainLog) writeBatch() error {
	l.mutex.Lock()
	l.writing, l.pending = l.pending, l.writing
	l.mutex.Unlock()
	if _, err := l.file.WriteAt(l.writing, int64(l.durable)); err != nil {
		return err
	}
	if err := l.file.Sync(); err != nil {
		return err
	}
	l.mutex.Lock()
	l.durable += len(l.writing)
	l.writing = l.writing[:0]
	l.mutex.Unlock()
	l.onDurable(storage.Position(l.durable))
	return nil
}

func (l *plainLog) Put(key storage.Key, fingerprint uint64, value []byte) storage.Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, field := range [...]uint64{uint64(key.Space)<<32 | uint64(len(value)), key.Round, fingerprint, uint64(crc32.Checksum(value, crcTable))} {
		l.pending = binary.LittleEndian.AppendUint64(l.pending, field)
	}
	l.pending = append(l.pending, value...)
	return storage.Position(l.durable + len(l.writing) + len(l.pending))
}

func (l *plainLog) readValue(value []byte, offset int) error {
	l.mutex.Lock()
	index := offset - l.durable
	if index >= len(l.writing) {
		copy(value, l.pending[index-len(l.writing):])
	} else if index >= 0 {
		copy(value, l.writing[index:])
	}
	l.mutex.Unlock()
	if index >= 0 {
		return nil
	}
	_, err := l.file.ReadAt(value, int64(offset))
	return err
}

func (l *plainLog) Get(storage.Key) ([]byte, error)                  { return nil, nil }
func (l *plainLog) GetFingerprint(storage.Key) (uint64, bool, error) { return 0, false, nil }

func (l *plainLog) Commit() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *plainLog) Close() error {
	close(l.wake)
	l.writer.Wait()
	return l.file.Close()
}
