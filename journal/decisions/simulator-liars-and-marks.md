# The simulator missed forged votes and false marks

**Found by** a model that reviewed the second release.

**Symptom.** No acceptance ever counted both honest and forged votes. A mutant that marked a digest without endorsing it passed.

**Cause.** A forged vote had an empty incarnation vector, so every honest vote fenced it. The checker compared listed digests only with submitted certificates.

**Fix.** A forged vote has its sender's vector, and a coverage mark requires an acceptance that needs both kinds. The checker sees the first write of every mark.

**Cost.** None in the product.

**Tests.** The mutants "a forged endorsement that agrees with any honest vote" and "a mark for a certificate that conflicts".
