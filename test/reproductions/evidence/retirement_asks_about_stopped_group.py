#!/usr/bin/env python3
# A stopped group cannot hand over its statements for pruned keys, so `topology retire` asks before it drops them.
# The operator starts the group instead, and every later conflict becomes evidence. CONTROL=1 leaves the group running.
from evidence.unrecorded_support import *


def run_test(work_directory):
    mesh, retiring = Mesh(f"{work_directory}/mesh", 10), range(5, 10)
    mesh.start_until_ready(range(10))
    committees = register_pruned_committees(mesh, range(10), 24)
    submit_first_digests(mesh, committees)
    if not IS_CONTROL:
        mesh.stop_nodes(retiring, signal.SIGTERM)
    mesh.run_command("topology", "drain", 1)
    result = mesh.run_command("topology", "retire", 1, input_text="", must_succeed=False)
    print(result.returncode, result.stderr)
    if result.returncode != 0:
        mesh.start_until_ready(retiring)
        mesh.run_command("topology", "retire", 1)
    return check_conflicts_give_evidence(mesh, committees)


run_scenario(run_test)
