package storage

import "slices"

// The group file saves Open from reading the footer of every run. It is a cache that the manifest
// does not list: Open computes each group again that is missing, damaged or out of date.
const (
	groupFileName   = "GROUPS"
	groupHeaderSize = 16
)

// computeGroupID identifies the content of a group's runs.
func computeGroupID(members []*run) (id uint64) {
	for _, member := range members {
		id = mixBits(mixBits(id+member.salt) + member.sum)
	}
	return id
}

// loadIndex sets the index of a decoded manifest, whose runs have their files.
// After an error the index is usable, but slow.
func (d *storeDirectory) loadIndex(loaded *manifest, thresholds *limits) (err error) {
	loaded.index, err = runIndex{groups: d.readGroups(loaded.runs)}.withRuns(loaded.runs).regroup(thresholds)
	return err
}

// readGroups returns the valid groups of the group file that consist of adjacent runs.
func (d *storeDirectory) readGroups(runs []*run) (groups []*runGroup) {
	file, err := d.fs.Open(d.getPath(groupFileName))
	if err != nil {
		return nil
	}
	defer file.Close()
	fileSize, err := file.GetSize()
	var block []byte
	for offset := int64(0); err == nil; offset += int64(len(block)) {
		var header [groupHeaderSize]byte
		_, err = file.ReadAt(header[:], offset)
		runCount := int(littleEndian.Uint32(header[8:]))
		size := groupHeaderSize + int64(littleEndian.Uint32(header[12:]))*spaceRowSize + checksumSize
		if err != nil || offset+size > fileSize {
			break
		}
		block = resizeBuffer(block, int(size))
		first := slices.IndexFunc(runs, func(listed *run) bool { return listed.salt == littleEndian.Uint64(header[:]) })
		if first < 0 || runCount < 2 || first+runCount > len(runs) {
			continue
		}
		members := slices.Clone(runs[first:][:runCount])
		_, err = file.ReadAt(block, offset)
		if payload, valid := verifyBlock(block, computeGroupID(members), uint64(offset)); valid && err == nil {
			groups = append(groups, &runGroup{runs: members, spaces: decodeSpaceTable(payload[groupHeaderSize:], spaceRowSize), isSaved: true})
		}
	}
	return groups
}

// saveGroupsIfDue rewrites the group file once it lacks more than maxUnsavedGroupCount groups.
func (d *storeDirectory) saveGroupsIfDue(index runIndex) error {
	groups := slices.DeleteFunc(slices.Clone(index.groups), func(group *runGroup) bool { return len(group.runs) == 1 })
	unsaved := slices.DeleteFunc(slices.Clone(groups), func(group *runGroup) bool { return group.isSaved })
	if len(unsaved) <= maxUnsavedGroupCount {
		return nil
	}
	// After a failure, the next attempt waits until it is due again.
	for _, group := range unsaved {
		group.isSaved = true
	}
	file, err := d.fs.Create(d.getPath(groupFileName))
	if err != nil {
		return err
	}
	defer file.Close()
	var block []byte
	var offset uint64
	for _, group := range groups {
		block = littleEndian.AppendUint64(block[:0], group.runs[0].salt)
		block = littleEndian.AppendUint32(block, uint32(len(group.runs)))
		block = littleEndian.AppendUint32(block, uint32(len(group.spaces)))
		block = sealBlock(appendSpaceTable(block, group.spaces), 0, computeGroupID(group.runs), offset)
		if err := d.writeAt(file, block, int64(offset)); err != nil {
			return err
		}
		// A log commit can queue behind unsynced bytes, so they are kept few.
		if err := file.Sync(); err != nil {
			return err
		}
		offset += uint64(len(block))
	}
	return nil
}
