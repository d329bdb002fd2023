#!/usr/bin/env python3
# Two machines whose clocks are an hour ahead sign a receipt and die. Their peers restart before the replacement.
# Expected: the receipt stays valid, because those peers have seen the clocks. CONTROL=1 leaves the clocks correct.
from topology.receipt_support import *


def restart_peers(mesh):
    mesh.stop_nodes(range(2, 6), signal.SIGTERM)
    mesh.start_until_ready(range(2, 6))


run_scenario(lambda work_directory: check_removal_of_fast_clocks(work_directory, restart_peers))
