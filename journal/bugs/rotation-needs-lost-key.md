# A rotation and a replacement required each other

**Found** by a tester, a model, with `topology/rotation_needs_the_lost_key.py`.

**Cause.** A rotation that revokes a majority demanded replacements first, which need the authority key.

**Fix.** If that key does not load, the rotation asks for confirmation instead. With a stolen key that is still present, the replacements still come first.

**Test.** `TestRotationOfALostKeyMayRevokeAMajority`.
