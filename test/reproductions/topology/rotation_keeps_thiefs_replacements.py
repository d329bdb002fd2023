#!/usr/bin/env python3
# A backup of admin/ is from before group 1. A copy with the stolen authority key revokes and replaces node-7 to node-9, whose real machines therefore exit.
# The backup rotates with --reinstate for all nodes of group 1, and the three machines start again with their disks.
# Expected (docs/operations.md): each named node gets a new key for its disk, so group 1 decides again.
# CONTROL=1 omits the replacements.
from topology.revoke_support import *

VICTIMS = (7, 8, 9)


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, backup, thief = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/backup", f"{work_directory}/thief"
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_nodes(range(5, 10))
    mesh.run_command("topology", "activate")
    mesh.apply_registry([build_epoch_line("eur", 2, signers)])
    round_number = mesh.find_round("eur", 2, 1)
    accept_first_digest(mesh, signers, round_number, 2)
    replace_tree(f"{mesh.directory}/admin", f"{thief}/admin")
    for node in VICTIMS:
        run_verbose(thief, "identity", "revoke", f"node-{node}", "--force", "--yes", "--timeout", "3s")
        require_condition(lambda: node in mesh.get_exit_statuses(), f"the exit of node-{node}")
        if not IS_CONTROL and run_verbose(thief, "topology", "replace", f"node-{node}", "--yes", "--timeout", "3s").returncode:
            raise RuntimeError("setup: the replacement failed")
    require_condition(lambda: len(mesh.get_status(0).get("keyRevocations", [])) == len(VICTIMS), "three revocations at node-0")
    print("exit statuses", mesh.get_exit_statuses())
    mesh.stop_nodes(VICTIMS, signal.SIGTERM)
    rotation = ["authority", "rotate", *key_arguments, "--discard-address-book", "--yes", "--timeout", "3s", "--reinstate", format_nodes(range(5, 10))]
    if run_verbose(backup, *rotation).returncode:
        raise RuntimeError("setup: the rotation failed")
    if os.environ.get("RERUN"):
        run_verbose(backup, *rotation[:-1], format_nodes(range(10)))
    copy_keys(mesh, backup, VICTIMS)
    copy_book(mesh, backup, VICTIMS)
    mesh.stop_nodes(range(10), signal.SIGTERM)
    mesh.start_nodes(range(10))
    response = mesh.decide_certificate(0, sign_certificate("eur", 2, round_number, "first", signers[:7]), 15)
    describe_nodes(mesh, range(10))
    if response.get("verdict") != ACCEPT:
        return f"the named nodes {sorted(mesh.get_exit_statuses())} stay revoked, and group 1 answers {describe_response(response)}"


run_scenario(run_test)
