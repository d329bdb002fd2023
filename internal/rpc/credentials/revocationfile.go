package credentials

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/jsonfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

const (
	// RevokedNodesFile lets a client reject revoked nodes before it has reached any other.
	RevokedNodesFile          = "revoked-nodes.json"
	revokedNodesFormatVersion = 1
	maxClockLeadMs            = math.MaxInt64 / int64(time.Millisecond)
)

// RevokedNodes is the content of a RevokedNodesFile. The zero value revokes nothing.
type RevokedNodes struct {
	FormatVersion     int                               `json:"formatVersion"`
	MinKeyGenerations map[string]topology.KeyGeneration `json:"minKeyGenerations"`
	// RemovalTimes has, for each minimum that a node has had, a time by which the keys below it were removed.
	RemovalTimes map[string]map[topology.KeyGeneration]time.Time `json:"removalTimes,omitempty"`
	// ClockLeadsMs has, for each of those removals at which the machine or its peers reported its clock, how far that was ahead, in milliseconds.
	ClockLeadsMs map[string]map[topology.KeyGeneration]int64 `json:"clockLeadsMs,omitempty"`
}

// NodeClock says how far the clock of the machine with a node's key of KeyGeneration is ahead of the clock that dates removals.
type NodeClock struct {
	KeyGeneration topology.KeyGeneration
	Lead          time.Duration
}

// Removal describes the revocation, replacement or retirement of a node's key.
type Removal struct {
	// Time is the earliest known time by which the key was removed.
	Time time.Time
	// ClockLead is how far the clock of the key's machine was then ahead. It is 0 unless IsClockMeasured is set.
	ClockLead       time.Duration
	IsClockMeasured bool
}

// BuildSuccessor returns the file that follows r, with the revocations of book
// and known. A revocation that r lacks gets the time now, and the lead in clocks of the machine that it removes.
func (r *RevokedNodes) BuildSuccessor(book *topology.AddressBook, known map[string]topology.KeyGeneration, now time.Time, clocks map[topology.NodeID]NodeClock) RevokedNodes {
	file := RevokedNodes{
		FormatVersion: revokedNodesFormatVersion, MinKeyGenerations: map[string]topology.KeyGeneration{},
		RemovalTimes: map[string]map[topology.KeyGeneration]time.Time{}, ClockLeadsMs: map[string]map[topology.KeyGeneration]int64{},
	}
	maps.Copy(file.MinKeyGenerations, known)
	for node, address := range book.All() {
		if name := node.String(); address.Keys.MinGeneration > known[name] {
			file.MinKeyGenerations[name] = address.Keys.MinGeneration
		}
	}
	for name, minGeneration := range file.MinKeyGenerations {
		times := map[topology.KeyGeneration]time.Time{minGeneration: now.UTC()}
		maps.Copy(times, r.RemovalTimes[name])
		maps.DeleteFunc(times, func(generation topology.KeyGeneration, _ time.Time) bool { return generation > minGeneration }) // reinstated
		file.RemovalTimes[name] = times
		leads := map[topology.KeyGeneration]int64{}
		node, _ := topology.ParseNodeID(name)
		clock, hasAnswered := clocks[node]
		if _, isRecorded := r.RemovalTimes[name][minGeneration]; !isRecorded && hasAnswered && clock.KeyGeneration < minGeneration {
			leads[minGeneration] = clock.Lead.Milliseconds()
		}
		maps.Copy(leads, r.ClockLeadsMs[name])
		maps.DeleteFunc(leads, func(generation topology.KeyGeneration, _ int64) bool { return generation > minGeneration })
		if len(leads) > 0 {
			file.ClockLeadsMs[name] = leads
		}
	}
	return file
}

// Format returns the content of the file.
func (r *RevokedNodes) Format() ([]byte, error) {
	content, err := json.MarshalIndent(r, "", "  ")
	return append(content, '\n'), err
}

// FindRemoval returns the removal of the key of node with generation. That key's certificate is valid from notBefore.
func (r *RevokedNodes) FindRemoval(node topology.NodeID, generation topology.KeyGeneration, notBefore time.Time) (removal Removal, isKnown bool) {
	var candidates []time.Time
	firstMinimum := r.MinKeyGenerations[node.String()] // Later minimums have removed other machines.
	for minGeneration, recorded := range r.RemovalTimes[node.String()] {
		if generation < minGeneration {
			candidates, firstMinimum = append(candidates, recorded), min(firstMinimum, minGeneration)
		}
	}
	// Earlier releases recorded no time. Their generation is from the clock, unless it precedes the certificate.
	if minGeneration := r.MinKeyGenerations[node.String()]; generation < minGeneration && minGeneration > topology.GetClockGeneration(notBefore) {
		if end, isClock := minGeneration.GetClockIntervalEnd(); isClock {
			candidates = append(candidates, end)
		}
	}
	if len(candidates) == 0 {
		return Removal{}, false
	}
	leadMs, isMeasured := r.ClockLeadsMs[node.String()][firstMinimum]
	return Removal{slices.MinFunc(candidates, time.Time.Compare), time.Duration(leadMs) * time.Millisecond, isMeasured}, true
}

// Join adds the revocations of other. A removal keeps the earlier of its two times, and takes the clock lead of other if that has one.
func (r *RevokedNodes) Join(other RevokedNodes) {
	if r.MinKeyGenerations == nil {
		r.MinKeyGenerations = map[string]topology.KeyGeneration{}
	}
	for name, minGeneration := range other.MinKeyGenerations {
		r.MinKeyGenerations[name] = max(r.MinKeyGenerations[name], minGeneration)
	}
	r.RemovalTimes = joinRemovals(r.RemovalTimes, other.RemovalTimes, time.Time.Before)
	r.ClockLeadsMs = joinRemovals(r.ClockLeadsMs, other.ClockLeadsMs, func(int64, int64) bool { return true })
}

// joinRemovals adds each value of added that known lacks, or that isPreferred to its value in known.
func joinRemovals[T any](known, added map[string]map[topology.KeyGeneration]T, isPreferred func(added, known T) bool) map[string]map[topology.KeyGeneration]T {
	if known == nil {
		known = map[string]map[topology.KeyGeneration]T{}
	}
	for name, values := range added {
		if known[name] == nil {
			known[name] = map[topology.KeyGeneration]T{}
		}
		for generation, value := range values {
			if previous, isKnown := known[name][generation]; !isKnown || isPreferred(value, previous) {
				known[name][generation] = value
			}
		}
	}
	return known
}

// ReadRevokedNodes returns the minimum key generations in the RevokedNodesFile of directory, or nil if there is no such file.
func ReadRevokedNodes(directory string) (map[string]topology.KeyGeneration, error) {
	file, _, err := FindRevokedNodesFile(directory)
	return file.MinKeyGenerations, err
}

// FindRevokedNodesFile reads the RevokedNodesFile of directory, if there is one. A dangling symbolic link is an error.
func FindRevokedNodesFile(directory string) (file RevokedNodes, isPresent bool, err error) {
	path := filepath.Join(directory, RevokedNodesFile)
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return RevokedNodes{}, false, nil
	}
	file, err = ReadRevokedNodesFile(path)
	return file, true, err
}

// ReadRevokedNodesFile reads the RevokedNodesFile at path. With an error it returns the zero value.
func ReadRevokedNodesFile(path string) (RevokedNodes, error) {
	var file RevokedNodes
	if err := jsonfile.Read(path, &file); err != nil {
		return RevokedNodes{}, err
	}
	if file.FormatVersion != revokedNodesFormatVersion {
		return RevokedNodes{}, fmt.Errorf("%s: formatVersion is %d, expected %d", path, file.FormatVersion, revokedNodesFormatVersion)
	}
	for name := range file.MinKeyGenerations {
		if _, err := topology.ParseNodeID(name); err != nil {
			return RevokedNodes{}, fmt.Errorf("%s: %w", path, err)
		}
	}
	for name, leads := range file.ClockLeadsMs {
		for _, leadMs := range leads {
			if leadMs < 0 || leadMs > maxClockLeadMs {
				return RevokedNodes{}, fmt.Errorf("%s: clockLeadsMs of %q is %d, expected 0 to %d", path, name, leadMs, maxClockLeadMs)
			}
		}
	}
	return file, nil
}
