# Status listed an incarnation before it was durable

**Found** by a model that read the code; it was in the README's list without a test.

**Symptom.** `topology retire` writes the listed progress into the address book. A node that was killed between its activation and that record's sync was then behind it, and took its intact disk for stale.

**Cause.** A node becomes active before its activation is durable, which is safe only for messages that wait for the disk. The status does not wait.

**Fix.** The status lists the node's own progress only once that record is durable. Until then the incarnation has acknowledged nothing.

**Test.** `TestStatusListsNoIncarnationThatACrashCanLose`.
