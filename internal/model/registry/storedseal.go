package registry

// GetLastStoredSealedRound is Epoch.GetLastSealedRound for the seals whose barrier has ended.
// Until then, owners without a seal may still accept in its range.
func (s *State) GetLastStoredSealedRound(epoch *Epoch) (uint64, bool) {
	row, _, _ := s.epochs.findEpoch(epochKey{epoch.Name, epoch.Number})
	if row == nil { // The epoch is compacted.
		return AllRounds, true
	}
	sealed := row.closure.Value().stored.sealed
	return sealed.last, sealed.hasRounds
}
