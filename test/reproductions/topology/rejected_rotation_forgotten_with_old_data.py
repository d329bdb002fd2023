#!/usr/bin/env python3
# While no node runs, a backup of admin/ that lacks group 1 rotates the authority key. All ten nodes start and take the new key.
# After a power loss, node-7 starts first, with an older data/. Expected (SEC-15): it rejects the superseded key.
# CONTROL=1 first repeats the rotation with --discard-address-book. CONTROL=data keeps the current data/.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, backup, old_copy = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/backup", f"{work_directory}/old"
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_nodes(range(5, 10))
    mesh.run_command("topology", "activate")
    mesh.apply_registry([build_epoch_line("eur", 2, signers)])
    replace_tree(f"{mesh.directory}/admin", f"{old_copy}/admin")
    mesh.stop_nodes(range(10), signal.SIGTERM)
    mesh.create_snapshot([7], "snapshot")
    run_verbose(backup, "authority", "rotate", *key_arguments, "--reinstate", format_nodes(NODES), "--timeout", "1s", "--without-quorum", "--yes")
    copy_keys(mesh, backup, NODES)
    copy_book(mesh, backup, NODES)
    mesh.start_until_ready(range(10))
    require_condition(lambda: "took only the authority key" in open(f"{mesh.directory}/node-7.log").read(), "the new key at node-7")
    if os.environ.get("CONTROL") == "1":
        run_verbose(backup, "authority", "rotate", *key_arguments, "--discard-address-book", "--yes")
    time.sleep(2)
    mesh.stop_nodes(range(10))
    if os.environ.get("CONTROL") != "data":
        mesh.restore_snapshot([7], "snapshot")
    mesh.start_nodes([7])
    wait_for_answers(mesh, [7])
    run_verbose(old_copy, "identity", "revoke", "node-8", "--force", "--yes", "--timeout", "3s", "--without-quorum")
    if "node-8" in str(mesh.get_status(7).get("keyRevocations")):
        return "node-7, which had taken the new authority key, has installed an address book of the superseded key"


run_scenario(run_test)
