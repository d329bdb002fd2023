# Framed input that no account held

**Found** by a tester, a model. 46 connections that requested TLS key updates exhausted a verifier. Frames of 64 KB took it to 404 MiB, and an incomplete frame never timed out.

**Cause.** crypto/tls queues a reply to each key update, outside the path that charges output. Incomplete frames were not charged. An open vote took the decoder's slices, with the capacity of an earlier rejected frame, and names of any length. A node could open any number of peer links.

**Fix.** The transport follows the record headers and subtracts the plaintext. The remainder is control messages, of which 256 bytes are allowed. Incomplete input is charged, moves to a buffer of at most four times its size, and has 10 s. An open vote copies its slices, and names are validated first. A node key keeps four accepted links.

**Cost.** One copy of the signatures per vote.

**Test.** `internal/rpc/transport/limits_test.go`, `TestFramedInputIsChargedOrRejected`, `TestSignaturesOfARejectedFrameAreNotRetained`, and the stress scenario `frame_input`.
