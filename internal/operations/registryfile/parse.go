// Package registryfile reads and writes registry files, and plans the updates
// that bring a registry in line with one.
//
// A registry file is JSON Lines in UTF-8. Each line has one of these forms, and
// the order of lines does not matter:
//
//	{"lineage": {"id": ID, "parents": [ID, ...], "publicKey": BASE64}}
//	{"committee": {"name": NAME, "epoch": N, "threshold": N, "members": [ID, ...], "stripeCount": N}}
//	{"revoke": {"signer": ID}}
//	{"seal": {"committee": NAME, "epoch": N, "throughRound": N}}
//	{"prune": {"committee": NAME, "epoch": N, "throughRound": N}}
//
// The fields parents, publicKey, stripeCount and throughRound are optional.
// Registered facts cannot be withdrawn, so anything ambiguous is an error.
package registryfile

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// MaxLineBytes is the length of the longest line, with its line ending.
const MaxLineBytes = 1 << 20

const byteOrderMark = "\ufeff"

// File is a registry file whose syntax is valid. Plan validates its Update.
type File struct {
	Name   string
	Update registry.Update

	lineNumbers map[registry.ItemKind][]int // parallel to the lists of Update
}

// LineError reports a mistake in a registry file. Line counts from 1.
type LineError struct {
	File string
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("%s:%d: %v", e.File, e.Line, e.Err) }

func (e *LineError) Unwrap() error { return e.Err }

// Parse reads a registry file. It stops at the first mistake, with a *LineError
// that refers to the file as name.
func Parse(name string, r io.Reader) (*File, error) {
	file := &File{Name: name, lineNumbers: make(map[registry.ItemKind][]int)}
	scanner := bufio.NewScanner(r)
	scanner.Buffer(nil, MaxLineBytes)
	lineNumber := 1
	// After a read error the scanner still yields the truncated last line.
	for ; scanner.Scan() && scanner.Err() == nil; lineNumber++ {
		// Concatenated files can have a byte order mark on any line.
		line := strings.TrimPrefix(scanner.Text(), byteOrderMark)
		if strings.TrimSpace(line) == "" {
			continue
		}
		kind, err := parseLine(line, &file.Update)
		if err != nil {
			return nil, &LineError{File: name, Line: lineNumber, Err: err}
		}
		file.lineNumbers[kind] = append(file.lineNumbers[kind], lineNumber)
	}
	err := scanner.Err()
	if errors.Is(err, bufio.ErrTooLong) {
		err = fmt.Errorf("line exceeds the limit of %d bytes", MaxLineBytes)
	} else if err == nil && len(file.lineNumbers) == 0 {
		// The empty output of a failed generator must not pass for an applied seal.
		lineNumber, err = 1, errors.New("file is empty, expected one JSON object per line")
	}
	if err != nil {
		return nil, &LineError{File: name, Line: lineNumber, Err: err}
	}
	return file, nil
}

func describeSyntaxError(line string) error {
	if strings.HasPrefix(line, "\xff\xfe") || strings.HasPrefix(line, "\xfe\xff") || strings.Contains(line, "\x00") {
		return errors.New("the file is UTF-16 or binary, expected UTF-8")
	}
	err := json.Unmarshal([]byte(line), new(json.RawMessage))
	if syntaxError, found := errors.AsType[*json.SyntaxError](err); found {
		err = fmt.Errorf("%w (column %d)", err, syntaxError.Offset)
	}
	return fmt.Errorf("expected one complete JSON object per line: %w", err)
}

// parseLine appends the line's item to update.
func parseLine(line string, update *registry.Update) (registry.ItemKind, error) {
	if !json.Valid([]byte(line)) {
		return "", describeSyntaxError(line)
	}
	outer := readObject("line", gjson.Parse(line), "lineage", "committee", "revoke", "seal", "prune")
	if outer.err != nil {
		return "", outer.err
	}
	if len(outer.names) != 1 {
		return "", fmt.Errorf("line has the fields %q, expected exactly one of lineage, committee, revoke, seal, prune", outer.names)
	}
	var item *object
	name, value := outer.names[0], outer.values[0]
	kind := registry.ItemKind(name)
	switch kind {
	case registry.KindLineage:
		item = readObject(name, value, "id", "parents", "publicKey")
		update.Lineage = append(update.Lineage, readDeclaration(item))
	case registry.KindCommittee:
		item = readObject(name, value, "name", "epoch", "threshold", "members", "stripeCount")
		update.Committees = append(update.Committees, readCommittee(item))
	case registry.KindRevoke:
		item = readObject(name, value, "signer")
		update.RevokedSigners = append(update.RevokedSigners, item.readName("signer"))
	case registry.KindSeal:
		item = readObject(name, value, rangeFieldNames...)
		update.Seals = append(update.Seals, readRange(item))
	default:
		item = readObject(name, value, rangeFieldNames...)
		update.Prunes = append(update.Prunes, readRange(item))
	}
	return kind, item.err
}

func readDeclaration(item *object) registry.Declaration {
	declaration := registry.Declaration{ID: item.readName("id")}
	if item.hasField("parents") {
		declaration.Parents = item.readNames("parents")
	}
	if item.hasField("publicKey") {
		declaration.PublicKey = item.readPublicKey("publicKey")
	}
	return declaration
}

func readCommittee(item *object) registry.Committee {
	committee := registry.Committee{
		Name:      item.readName("name"),
		Epoch:     item.readInteger("epoch", 0, math.MaxUint64),
		Threshold: int(item.readInteger("threshold", 1, certificate.MaxMembers)),
		Members:   item.readNames("members"),
	}
	if item.hasField("stripeCount") {
		committee.StripeCount = int(item.readInteger("stripeCount", 1, registry.MaxGroupCount))
	}
	return committee
}

var rangeFieldNames = []string{"committee", "epoch", "throughRound"}

func readRange(item *object) registry.Range {
	rounds := registry.Range{
		Committee:    item.readName("committee"),
		Epoch:        item.readInteger("epoch", 0, math.MaxUint64),
		ThroughRound: registry.AllRounds,
	}
	if item.hasField("throughRound") {
		rounds.ThroughRound = item.readInteger("throughRound", 0, math.MaxUint64)
	}
	return rounds
}
