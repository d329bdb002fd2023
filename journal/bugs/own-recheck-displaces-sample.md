# A client's own re-check displaced its latest acceptance

**Found by** a model that tested the clients, with `clients/own_recheck_displaces_latest_acceptance.py`.

**Symptom.** A gateway got an acceptance and re-checked an older one. After a rollback of all machines, it accepted a second digest for the newer key without an alarm.

**Cause.** The audit checked only four samples, and a re-check is sampled like a new acceptance.

**Fix.** The audit also checks the [owners' positions](rollback-alarm-cleared.md#another-clients-re-check), which cover every verdict of the client whatever the samples are, [for a bounded number of cold starts](audit-forgets-cold-starts.md).

**Tests.** That script, and `TestAnotherClientsRecheckDoesNotHideARollback`, in which all samples are confirmed too.
