# The rerun of an interrupted addition added further groups

**Found** by a tester, a model, with `topology/interrupted_addition_adds_twice.py`, which a884166 passes. SIGINT made `topology add` fail, and the documented rerun returned other nodes. Both sets stayed in the address book.

**Cause.** The command removed `pending-addition.json` although the publication had failed.

**Fix.** It keeps the file after a failure, as after a kill.

**Test.** `TestAnUnpublishedAdditionIsReturnedAgain` failed before the fix.
