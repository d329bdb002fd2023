# A replacement withdraws no false revocation

**Found** by a tester, a model, with `open/replacement_withdraws_no_revocation.py`.

**Cause.** `report.supersedes` requires a book version of at least the key generation, which now comes from the clock. Its test and the simulator still use the version as the generation.

**Open.** No fix was attempted, for lack of time. Removing the comparison could let a replacement with an old book withdraw a true revocation.
