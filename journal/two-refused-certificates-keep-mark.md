# Two refused certificates for one digest leave a permanent mark (open)

**Found by** a tester of verdicts, which is a model.

**Symptom.** A lagging owner endorses signers 0 to 6 and 1 to 7, each of weight 6 of 7. After its partition the answer changes from `BELOW_THRESHOLD` to `QUORUM_LOST`.

**Cause.** A mark has the union of its certificates' signers, and an owner disputes it only if it would refuse that union.

**Not fixed or attempted.** A fix must keep the signer sets apart. That changes the stored format and the rule for void marks, where a mistake hides a real acceptance. The present error only lists too much.

**Test.** `open/two_refused_certificates_keep_mark.py`, expected to fail.
