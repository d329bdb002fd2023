#!/usr/bin/env python3
# All five nodes are killed just after an acceptance, and data/ returns to a snapshot from just before it. In a second run, the journals are deleted too.
# Expected: the journals complete the snapshots, so the second digest is refused. Without them, the group holds.
import filecmp
from storage.anchor_support import *


def roll_back_data(work_directory, keeps_journals):
    """Returns the mesh and its signers, or None if a checkpoint has made a snapshot stale."""
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes(NODES, signal.SIGTERM)  # Without a first checkpoint, data/ is that of a new node.
    mesh.start_until_ready(NODES)
    accept_first_digest(mesh, signers, 100)
    for node in NODES:
        mesh.processes[node].send_signal(signal.SIGSTOP)
        os.waitpid(mesh.processes[node].pid, os.WUNTRACED)
        shutil.copytree(mesh.get_data_directory(node), f"{mesh.directory}/snapshot-{node}", ignore=shutil.ignore_patterns("RESERVE"))
        mesh.processes[node].send_signal(signal.SIGCONT)
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(NODES)
    for node in NODES:
        if not filecmp.cmp(f"{mesh.directory}/snapshot-{node}/MANIFEST", f"{mesh.get_data_directory(node)}/MANIFEST", shallow=False):
            return None
        replace_tree(f"{mesh.directory}/snapshot-{node}", mesh.get_data_directory(node))
        if not keeps_journals:
            os.remove(get_journal_path(mesh, node))
    mesh.start_nodes(NODES)
    return mesh, signers


def run_test(work_directory):
    for keeps_journals in (True, False):
        mesh, signers = next(filter(None, (roll_back_data(f"{work_directory}/{keeps_journals}-{attempt}", keeps_journals) for attempt in range(5))))
        if keeps_journals:
            mesh.wait_until_ready(NODES)
        if violation := check_refusal(mesh, signers) if keeps_journals else check_hold(mesh, signers) or check_restore(mesh, signers):
            return f"{'with' if keeps_journals else 'without'} the journals, {violation}"
        mesh.close_mesh()


run_with_both_anchor_settings(run_test)
