#!/usr/bin/env python3
# An older anchor directory is copied over that of each idle node, which is killed before its next check. data/ is then rolled back.
# Expected: the newer journal, which has another name, reveals the rollback. CONTROL=1 omits the copy.
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.create_snapshot(NODES, "backup")
    for node in NODES:
        shutil.copytree(mesh.get_anchor_directory(node), f"{work_directory}/anchor-{node}")
    mesh.start_until_ready(NODES)
    accept_first_digest(mesh, signers)
    for node in NODES:
        mesh.processes[node].send_signal(signal.SIGSTOP)
        os.waitpid(mesh.processes[node].pid, os.WUNTRACED)
        if not IS_CONTROL:
            shutil.copytree(f"{work_directory}/anchor-{node}", mesh.get_anchor_directory(node), dirs_exist_ok=True)
        mesh.stop_nodes([node])
        replace_tree(f"{mesh.directory}/backup-{node}", mesh.get_data_directory(node))
    mesh.start_nodes(NODES)
    return check_hold(mesh, signers) or check_restore(mesh, signers)


run_with_both_anchor_settings(run_test)
