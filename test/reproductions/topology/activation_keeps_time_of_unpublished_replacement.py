#!/usr/bin/env python3
# A replacement reaches no node, and the old machine runs again. `topology activate` publishes it later.
# Expected: the receipts that it signed in between stay valid. CONTROL=1 omits the replacement.
from topology.receipt_support import *

run_scenario(lambda work_directory: check_late_publication(work_directory, replace_node_offline, lambda mesh: mesh.run_command("topology", "activate")))
