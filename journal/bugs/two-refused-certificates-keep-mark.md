# Two refused certificates for one digest left a permanent mark

**Found by** a tester of verdicts, which is a model.

**Symptom.** A lagging owner endorses signers 0 to 6 and 1 to 7, each of weight 6 of 7. After its partition the answer changes from `BELOW_THRESHOLD` to `QUORUM_LOST`.

**Cause.** A mark has the union of its certificates' signers, and an owner disputes it only if it would refuse that union.

**Fix.** A mark keeps each certificate's signers, except those within another's, and is void only if all are refused. More than 16 sets become their union, which bounds the record.
That takes a caller with 17 certificates for one digest, whose signatures together do form a quorum.

**Cost.** A new set rewrites the record although the union is unchanged, and takes about 36 bytes. Stored values have format 3, and the peer protocol is `qcmesh-peer/6`. A mark of an earlier format has only the union.

**Tests.** `TestTwoRefusedCertificatesLeaveNoMark`, `TestMarkIsVoidOnlyIfEachEndorsementWasProvedVoid`, `evidence/two_refused_certificates_keep_mark.py`.
