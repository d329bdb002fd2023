# The shipped descriptor limit was too low for 90 days of records

**Found by** a reviewer, a model, by calculation (HANG-14).

**Symptom.** At the documented 22 GB a day, 90 days are about 39,000 open files. By the manual's rule, the limit of 65,536 in the systemd unit and the `docker run` example left them 16,384.
Connections have their own maximum of 16,384, so the real margin was small but positive.

**Cause.** A store keeps every file open, and the limit was chosen for connections.

**Fix.** Both set 262,144.

**Cost.** None: the maximum of connections is unchanged.

**Test.** `TestShippedDescriptorLimitsCoverTheDocumentedRetention`. No store of that size was run.
