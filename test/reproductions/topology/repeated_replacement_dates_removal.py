#!/usr/bin/env python3
# A replacement that reached no node is dated by its rerun, so the receipts that the old machine signed in between stay valid.
# CONTROL=1 omits the first run.
from topology.receipt_support import *

run_scenario(lambda work_directory: check_late_publication(work_directory, replace_node_offline, lambda mesh: mesh.run_command("topology", "replace", "node-0", "--yes")))
