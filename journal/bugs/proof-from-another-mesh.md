# One owner could block a call with another mesh's proof

**Found by** the tester "review", a model, by reading.

**Symptom.** In a unit test, a valid proof from another mesh made the client ignore every honest vote that counted its signer.

**Cause.** The client verified a proof under the proof's own mesh name, while owners require theirs.

**Fix.** A client does not know its mesh's name, so it uses a proof only if the signer's signature in the certificate is valid under the same name.

**Cost.** One signature check per proof and call, while that evidence is pending.

**Tests.** `TestProofFromAnotherMeshBlocksNoVote`.
