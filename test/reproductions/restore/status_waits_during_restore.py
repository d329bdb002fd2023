#!/usr/bin/env python3
# Every disk of group 0 is lost, and `restore` is killed once the group has recovered, before its seal. The operator runs `status`.
# Expected: it ends within a few seconds (docs/operations.md: "or warn if no majority of group 0 answers within 2 s"). CONTROL=1 lets the restore finish.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.create_snapshot(NODES, "backup")
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(NODES)
    mesh.restore_snapshot(NODES, "backup")
    mesh.start_nodes(NODES)
    require_condition(lambda: all(mesh.get_status(node).get("needsRestore") or mesh.get_status(node).get("ready") for node in NODES), "the nodes' start")
    command = subprocess.Popen([QCMESH, "restore", "--all", "--directory", mesh.directory], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    for line in command.stderr:
        if line.startswith("Replaying") and not IS_CONTROL:
            command.kill()
    command.wait()
    durations = []
    for arguments in (["status"], ["status", "--json"]):
        start_time = time.monotonic()
        result = mesh.run_command(*arguments, must_succeed=False)
        durations.append(round(time.monotonic() - start_time, 1))
        print(arguments, durations[-1], "s, exit status", result.returncode, result.stderr, result.stdout[:700])
    if max(durations) > 8:
        return f"status took {durations} s"


run_scenario(run_test)
