# A replacement after a power loss warns of a lost majority (open)

**Found** by a tester, a model, with `open/replacement_after_power_loss_needs_yes.py`, which is expected to fail. A group waited for one dead node, and two others had once been replaced. `topology replace` needed `--yes`, although the four disks were intact.

**Cause.** `confirmReplacement` counts every replaced owner that is not ready as empty.

**Not fixed.** A status does not say whether a refill has ever finished. Trusting `knownStale` alone would omit the question where the replacement does lose a majority of the disks.
