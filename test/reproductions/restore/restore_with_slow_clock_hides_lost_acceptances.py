#!/usr/bin/env python3
# Trigger: a group returns to a backup of data/ and loses an acceptance. `restore` runs on a machine whose clock is two hours behind the verifiers'.
# `acceptances` then lists a period that contains the lost acceptance and the restore.
# Expected: either `restore` rejects the clock, as it does one that is ahead, or `acceptances` reports the list as incomplete (docs/registry.md, "Exports").
# The verifiers get the offset, so that the commands' clock stays inside the certificates' validity. CONTROL=1 gives all processes the same clock.
from restore.slow_clock_support import *

run_scenario(lambda work_directory: check_acceptances(work_directory, is_auditor=False))
