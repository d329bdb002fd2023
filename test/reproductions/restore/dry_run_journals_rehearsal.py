#!/usr/bin/env python3
"""Group 0 has a stale majority, and node-2 has a rehearsal's data/. `restore` rejects that log and names --confirm-log.
The operator previews the flag with --dry-run, empties node-2 instead, and restores. Expected: the rehearsal's committee is unknown.
CONTROL=1 omits the dry run. MODE=no_journal omits it too, and starts from an admin/ without a journal and four empty disks."""
from harness import *

NODES, REHEARSED, MODE = range(5), 2, os.environ.get("MODE")


def run_restore(directory):
    mesh = Mesh(f"{directory}/mesh")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, create_signers("eur"))
    time.sleep(1)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.create_snapshot(NODES, "backup")
    shutil.copytree(mesh.directory, f"{directory}/rehearsal")
    for _ in range(3):
        mesh.start_until_ready(NODES)
        time.sleep(0.5)
        mesh.stop_nodes(NODES, signal.SIGTERM)
    real_directory, mesh.directory = mesh.directory, f"{directory}/rehearsal"
    mesh.start_with_resume(NODES)
    mesh.register_committee("test", 1, test_signers := create_signers("test"))
    time.sleep(1)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    rehearsed_data, mesh.directory = mesh.get_data_directory(REHEARSED), real_directory
    mesh.restore_snapshot(NODES, "backup")
    if MODE == "no_journal":
        shutil.rmtree(f"{mesh.directory}/admin/journal")
        for node in NODES:
            mesh.replace_data(node, None)
    mesh.replace_data(REHEARSED, rehearsed_data)
    mesh.start_nodes(NODES)
    if not wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in NODES), 30):
        raise RuntimeError("the nodes do not wait for a restore")
    result = mesh.run_command("restore", "--all", must_succeed=False)
    print(f"restore: status {result.returncode}: {result.stderr.strip()}")
    if result.returncode != 0:
        if not os.environ.get("CONTROL") and not MODE:
            print(mesh.run_command("restore", "--all", "--dry-run", "--confirm-log", f"node-{REHEARSED}").stdout)
        mesh.stop_nodes([REHEARSED])
        mesh.replace_data(REHEARSED, None)
        mesh.start_nodes([REHEARSED])
        wait_until(lambda: mesh.get_status(REHEARSED).get("needsRestore"), 30)
        print(mesh.run_command("restore", "--all").stdout)
    response = mesh.decide_certificate(0, sign_certificate("test", 1, 1, "head", test_signers), 2)
    return "UNKNOWN" not in response["reason"] and f"the rehearsal's committee is registered: {describe_response(response)}"


run_scenario(run_restore)
