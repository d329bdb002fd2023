#!/usr/bin/env python3
# Trigger: as in restore_with_slow_clock_hides_lost_acceptances.py, but an auditor without admin/ runs `acceptances`.
# Expected: the list has the lost acceptance, or is reported as incomplete (docs/registry.md, "Exports").
# Cause: only the journal in admin/ has the nodes' time of the restore. An auditor has the restore's ID, which is the slow clock.
# CONTROL=1 gives all processes the same clock.
from restore.slow_clock_support import *

run_scenario(lambda work_directory: check_acceptances(work_directory, is_auditor=True))
