# Work that is not released

Commit b5f7457 has the work that followed the second release, as one snapshot, because its separate commits were not kept. The next commit returns the tree to a884166.

It has store format 4, recovery by range, TLS resumption, lower CPU costs, `revoke` for signers, `acceptances`, `--since`, client metrics, several split packages and a shorter manual,
with their measurements in its own `journal/`. It also has fixes.

One intermittent test kept it from being released. Testers, who were models, then wrote about 140 scripts that break a884166, mostly in its newest features. So only the fixes
were carried over, into a884166's layout, each with a journal file. No release writes or reads that commit's formats.
