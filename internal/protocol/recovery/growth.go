package recovery

// needsGrowthRecovery reports whether the address book has reached this owner's step of the growth from five owners to six.
func (r *Recovery) needsGrowthRecovery() bool {
	return r.log.Members.GetAddressBook().Growth.HasBegunRecoveryOf(r.host.Slot)
}

// IsGrowthRecoveryDue reports whether this owner has yet to begin the recovery of that step. Its status must not be ready then,
// because the authority takes a ready owner for one that has completed the step of its address book.
func (r *Recovery) IsGrowthRecoveryDue() bool { return r.needsGrowthRecovery() && !r.run.servesGrowth }

// checkGrowth begins that recovery once an earlier one has ended. No owner acknowledges with a quorum of
// three by that step, so the recovery copies all such writes, fences and promises.
func (r *Recovery) checkGrowth() {
	if !r.needsGrowthRecovery() {
		r.run.servesGrowth = false // A rotation can repeat the steps.
	} else if r.host.Active && r.IsGrowthRecoveryDue() {
		r.host.Logger.Info("recovering again, to copy the records from before the group had six owners")
		r.restartRecovery()
	}
}
