#!/usr/bin/env python3
# The authority key is lost, and three machines of group 1 are stolen. The rotation names all other nodes in --reinstate, as docs/operations.md says.
# Expected: a rotation does not need the old key. CONTROL=1 loses two machines.
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory, 10)
    key_arguments = ["--recovery-key", f"{work_directory}/recovery.pem"]
    mesh.run_command("authority", "enroll", *key_arguments)
    kept_count = 8 if IS_CONTROL else 7
    mesh.stop_nodes(range(kept_count, 10))
    os.remove(f"{mesh.directory}/admin/authority-key.pem")
    rotation = ["authority", "rotate", *key_arguments, "--yes", "--reinstate", ",".join(f"node-{node}" for node in range(kept_count))]
    for arguments in (rotation, ["topology", "replace", "node-9", "--yes"], rotation):
        result = mesh.run_command(*arguments, must_succeed=False)
        print(arguments[:2], result.returncode, result.stderr[-450:])
        if arguments is rotation and result.returncode == 0:
            return None
    return "the rotation requires a replacement, and the replacement requires the lost key"


run_scenario(run_test)
