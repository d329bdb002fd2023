# The audit's backup lacked epochs that its checker expected

One run of `test/audit` reported a receipt with a vote from outside the key's owners. Its record was not kept, so the cause is by reading.

The checker takes a key's owners from its last read, unless a restore may have replayed its epoch onto other groups. It rules that out for each epoch that was registered before the backup.
But the audit copied `data/` just after a kill, when the last 12 s of commits are only in the journal. Such an epoch is replayed, and may get another placement.

The audit now starts the nodes once before the backup, which checkpoints those commits. The checker is unchanged.
