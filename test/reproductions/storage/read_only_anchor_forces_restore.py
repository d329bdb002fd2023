#!/usr/bin/env python3
# The anchors' directory becomes read-only after the first start, and the journals stay writable. The group starts on it, and then 258 times on the writable one. Needs root.
# Expected (DUR-02): the nodes name the fault, and intact disks are never known stale.
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(NODES)
    anchor_directory = f"{mesh.directory}/anchors"
    try:
        for path in [anchor_directory] + [get_journal_path(mesh, node) for node in NODES]:
            subprocess.run(["mount", "--bind", path, path], check=True)
        subprocess.run(["mount", "-o", "remount,bind,ro", anchor_directory], check=True)
        mesh.start_nodes(NODES)
        if not wait_until(lambda: all(read_log_lines(mesh, node, "read-only file system") for node in NODES), 30):
            return f"the nodes do not name the read-only anchor directory: {mesh.describe_nodes(NODES)}"
    finally:
        mesh.stop_nodes(NODES)
        subprocess.run(["umount", "--recursive", "--lazy", anchor_directory])
    for index in range(258):
        mesh.stop_nodes(NODES)
        mesh.start_nodes(NODES)
        if not mesh.wait_until_ready(NODES) or any(read_log_lines(mesh, node, "the disk is stale") for node in NODES):
            return f"restart {index + 1} distrusts intact disks: {mesh.describe_nodes(NODES)}"
    return check_refusal(mesh, signers)


run_scenario(run_test)
