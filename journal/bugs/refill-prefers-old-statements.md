# A refill lets a lagging owner's old statements displace newer ones

**Found by** a tester of the copy of saved statements, which is a model.

**Symptom.** With full rings, one owner missed 8,110 saved certificates. Each disk was then replaced. Conflicts with 3 of 10 sampled certificates, all among the last 8,192, left no evidence.

**Cause.** An owner with a full ring discards copies, so it keeps its old entries. A refilled owner appends all peers' rings in the order of arrival, and entries have no age.

**Fix.** Entries have a first-seen time, and joins do not depend on their order: see [the list of statements](../decisions/statement-list.md).

**Test.** `TestRefillKeepsTheNewestStatements`.
