#!/usr/bin/env python3
"""The only admin/ runs `restore --all`, and all machines lose power just after one node has received a replayed update. No rehearsal or other copy exists.
Expected (admin-directory.md: "run the same command again"): the rerun succeeds. CONTROL=1 kills only the command."""
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    mesh.create_snapshot(NODES, "backup")

    def start_for_restore():
        mesh.start_nodes(NODES)
        require_condition(lambda: all((status := mesh.get_status(node)).get("needsRestore") or status.get("ready") for node in NODES), "the nodes")

    def list_update_files():
        return {path for path in os.listdir(f"{mesh.directory}/anchors/node-0/received-updates") if path.endswith(".update") and path[0] != "."}

    for attempt in range(8):
        mesh.register_committee(f"lost-{attempt}", 1, create_signers(f"lost-{attempt}"))
        mesh.stop_nodes(NODES)
        mesh.restore_snapshot(NODES, "backup")
        start_for_restore()
        earlier_files = list_update_files()
        command = subprocess.Popen([QCMESH, "restore", "--all", "--directory", mesh.directory])
        while command.poll() is None and list_update_files() == earlier_files:
            pass
        mesh.stop_nodes([] if IS_CONTROL else NODES)
        command.kill()
        command.wait()
        if not IS_CONTROL:
            start_for_restore()
        result = mesh.run_command("restore", "--all", must_succeed=False)
        if result.returncode:
            return f"attempt {attempt}: the rerun exits with {result.returncode}: {result.stderr.strip().splitlines()[-1]}"
        mesh.create_snapshot(NODES, "backup")


run_scenario(run_test)
