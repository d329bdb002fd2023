# One committee name ended a whole stream

**Found** by a tester, a model. A name with a lone surrogate, as grpc-js sends it, left 15 of 20 requests unanswered.

**Cause.** Protobuf rejects a string that is not UTF-8, and a decoding error has no request ID.

**Fix.** After a failure, the codec replaces the committee's invalid bytes with U+FFFD and decodes again. No valid name has that character, so the request gets the usual error.

**Cost.** None for valid requests.

**Test.** `TestCommitteeThatIsNotUTF8FailsOnlyItsOwnRequest`.
