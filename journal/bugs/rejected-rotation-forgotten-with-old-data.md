# An old disk restored trust in the key that a rejected rotation had replaced

**Found** by a tester, a model, with `topology/rejected_rotation_forgotten_with_old_data.py`. A node had taken only the key of a rotation that lacked its group. With an older `data/`, it installed a book of the superseded key.

**Cause.** Only an adopted book was saved outside `data/`. The check that lets the key's holder skip a majority read also used only that book.

**Fix.** The node saves the rejected book as `unadopted-address-book.bin`, before it acknowledges another commit. The file is separate so that no start takes its addresses. The check uses its chain too, which has no test of its own.

**Test.** `TestKeyOfARejectedRotationSurvivesAnOldDisk`.
