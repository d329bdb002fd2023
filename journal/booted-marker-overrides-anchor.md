# A booted backup's marker overrides an intact anchor

**Found by** a tester, a model. **Open**; no fix was tried. A backup without `anchor.bin` but with its marker was booted twice and unpacked over the real directories. A key got a second digest.

**Cause.** `loadMarkers` takes an anchor below the highest marker for an overwritten one. It deletes the real marker, and the real anchor's value is never compared with the disk.
Comparing every surviving value with the disk would probably end it.

**Test.** `open/booted_marker_overrides_intact_anchor.py` is expected to fail.
