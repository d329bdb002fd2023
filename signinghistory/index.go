package signinghistory

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
)

const (
	indexName = "index"
	// indexedNameLength is the number of hex digits of a record's name in an index. A collision would only refuse a round.
	indexedNameLength = 16
)

// shardIndex lists the records of one shard, so that a deleted or older record does not pass for an unsigned round.
type shardIndex struct {
	shard string
	// content is the file without its checksum.
	content []byte
}

func newShardIndex(shard string) *shardIndex {
	return &shardIndex{shard: shard, content: []byte(shard + "\n")}
}

func getIndexPath(directory, shard string) string { return filepath.Join(directory, shard, indexName) }

func readShardIndex(directory, shard string) (*shardIndex, error) {
	path := getIndexPath(directory, shard)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, markMissingAsDamaged(err)
	}
	index := &shardIndex{shard: shard, content: encoded[:max(len(encoded)-checksumLength, 0)]}
	if !bytes.HasPrefix(index.content, newShardIndex(shard).content) || !bytes.Equal(index.encode(), encoded) {
		return nil, fmt.Errorf("%w: %s does not match its checksum or its directory", ErrDamaged, path)
	}
	return index, nil
}

func (i *shardIndex) encode() []byte {
	return fmt.Appendf(bytes.Clone(i.content), "%x\n", sha256.Sum256(i.content))
}

func (i *shardIndex) write(directory string) error {
	return writeDurably(getIndexPath(directory, i.shard), i.encode())
}

// hasMoreEntries reports whether the record with name has had more than entryCount entries.
func (i *shardIndex) hasMoreEntries(name string, entryCount int) bool {
	prefix := []byte("\n" + name[:indexedNameLength] + " ")
	start := bytes.LastIndex(i.content, prefix)
	if start < 0 {
		return false
	}
	text, _, _ := bytes.Cut(i.content[start+len(prefix):], []byte("\n"))
	indexedCount, err := strconv.Atoi(string(text))
	return err != nil || indexedCount > entryCount
}

// addRecord notes that the record with name has at least entryCount entries, which is positive.
func (i *shardIndex) addRecord(name string, entryCount int) {
	if !i.hasMoreEntries(name, entryCount-1) {
		i.appendLine(name, entryCount)
	}
}

func (i *shardIndex) appendLine(name string, entryCount int) {
	i.content = fmt.Appendf(i.content, "%s %d\n", name[:indexedNameLength], entryCount)
}

// upgradeVersionOne indexes the records of a history of version 1, and changes none of them. It writes the format file last.
func upgradeVersionOne(directory string) error {
	for _, shard := range shardNames {
		files, err := os.ReadDir(filepath.Join(directory, shard))
		if err != nil {
			return markMissingAsDamaged(err)
		}
		index := newShardIndex(shard)
		for _, file := range files {
			if len(file.Name()) == 2*sha256.Size {
				index.appendLine(file.Name(), 1)
			}
		}
		if err := index.write(directory); err != nil {
			return err
		}
	}
	return writeDurably(filepath.Join(directory, formatName), []byte(formatLine))
}
