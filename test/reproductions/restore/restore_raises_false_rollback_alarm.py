#!/usr/bin/env python3
# A rollback is repaired with `restore --all`, and a group is added. Later, admin/journal/ is lost and group 0 alone is restored.
# Expected: the restore succeeds, and epochs can be registered. CONTROL=1 keeps the journal.
from storage.anchor_support import *


def check_no_false_alarm(work_directory):
    mesh, signers, nodes = Mesh(f"{work_directory}/mesh"), create_signers("eur"), range(5)
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers)
    mesh.create_snapshot(nodes, "backup")
    mesh.register_committee("eur", 2, signers)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    mesh.restore_snapshot(nodes, "backup")
    mesh.start_nodes(nodes)
    wait_until(lambda: all("bootId" in mesh.get_status(node) for node in nodes), 30)
    run_restore_with_confirmation(mesh, "--all")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_until_ready(range(5, 10))
    mesh.run_command("topology", "activate")
    if not os.environ.get("CONTROL"):
        shutil.rmtree(f"{mesh.directory}/admin/journal")
    mesh.register_committee("eur", 3, signers)
    for result in (run_restore_with_confirmation(mesh, "--group", 0, must_succeed=False), mesh.register_committee("eur", 4, signers, must_succeed=False)):
        if result.returncode != 0:
            return f"exit status {result.returncode}: {result.stderr.splitlines()[-1]}"


run_scenario(check_no_false_alarm)
