#!/usr/bin/env python3
# A backup of admin/ is from before group 1 and before the replacement of three nodes of group 0. Group 0 runs, and group 1 has no majority.
# The backup, without the authority key, rotates with each --reinstate list in turn until one succeeds.
# Expected (docs/operations.md): the rotation "keeps the old key revoked", and the running replacements keep their keys.
# CONTROL=1 keeps group 1 running.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, backup, replaced = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/backup", [2, 3, 4]
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_nodes(range(5, 10))
    mesh.run_command("topology", "activate")
    mesh.apply_registry([build_epoch_line("eur", 2, signers)])
    accept_first_digest(mesh, signers)
    for node in replaced:
        mesh.stop_nodes([node], signal.SIGTERM)
        save_machines(mesh, [node], "stolen")
        mesh.run_command("topology", "replace", f"node-{node}", "--yes")
        mesh.start_until_ready([node])
    if not IS_CONTROL:
        mesh.stop_nodes([7, 8, 9])
    if not os.environ.get("KEEP_KEY"):
        os.remove(f"{backup}/admin/authority-key.pem")
    named = [node for node in range(10) if node not in replaced]
    for options in ([], ["--reinstate", format_nodes(named)]):
        result = run_verbose(backup, "authority", "rotate", *key_arguments, "--discard-address-book", "--adopt", format_nodes(range(2, 10)), "--yes", "--timeout", "3s", *options)
        print(result.stderr[:700])
        if "generation 2" in result.stdout + result.stderr or result.returncode == 0:
            break
    else:
        return "no rotation that keeps the old keys revoked succeeds"
    time.sleep(3)
    describe_nodes(mesh, range(10))
    if exited := sorted(mesh.get_exit_statuses()):
        return f"the rotation revoked the running {format_nodes(exited)}, a majority of group 0"
    mesh.stop_nodes([4], signal.SIGTERM)
    roll_back_machines(mesh, [4], "stolen")
    mesh.start_nodes([4])
    if mesh.wait_until_ready([4], 10):
        return "the replaced machine of node-4 is active again"


run_scenario(run_test)
