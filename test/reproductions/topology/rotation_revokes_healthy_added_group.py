#!/usr/bin/env python3
# A backup of admin/ is from before group 1, which has a record and keeps running. The authority key and three machines of group 0 are lost.
# The backup rotates with --reinstate for its two remaining nodes.
# Expected (journal/bugs/rotation-misses-unlisted-group.md): it "never revokes a majority of such a group". CONTROL=1 also names group 1.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, backup, added = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/backup", range(5, 10)
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_nodes(added)
    mesh.run_command("topology", "activate")
    mesh.apply_registry([build_epoch_line("eur", 2, signers)])
    round_number = mesh.find_round("eur", 2, 1)
    accept_first_digest(mesh, signers, round_number, 2)
    mesh.stop_nodes([2, 3, 4])
    os.remove(f"{backup}/admin/authority-key.pem")
    rotation = ["authority", "rotate", *key_arguments, "--discard-address-book", "--adopt", format_nodes(range(5, 10)), "--yes", "--timeout", "2s", "--without-quorum", "--reinstate"]
    print(run_verbose(backup, *rotation, format_nodes([0, 1, *added] if IS_CONTROL else [0, 1])).stderr[:500])
    copy_keys(mesh, backup, [0, 1])
    time.sleep(3)
    describe_nodes(mesh, range(10))
    if not (exited := sorted(set(mesh.get_exit_statuses()) & set(added))):
        return None
    replaced = range(2, 10)
    for node in replaced:
        run_in_directory(backup, "topology", "replace", f"node-{node}", "--yes", "--timeout", "2s")
        replace_tree(f"{backup}/nodes/node-{node}", f"{mesh.directory}/nodes/node-{node}")
    mesh.start_nodes(replaced)
    wait_for_answers(mesh, replaced)
    run_verbose(backup, "restore", "--all", "--yes", "--confirm-stopped", format_nodes(replaced))
    response = mesh.decide_certificate(0, sign_second_digest(signers, round_number, 2))
    return f"the rotation revoked the healthy {format_nodes(exited)}; after the replacements and the restore, a second digest gets {describe_response(response)}"


run_scenario(run_test)
