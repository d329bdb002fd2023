#!/usr/bin/env python3
# `topology add` is rehearsed on a copy of the mesh. The added nodes still run when the real nodes become reachable.
# Expected: the real mesh keeps its address book. CONTROL=1 stops the added nodes first.
from storage.anchor_support import *

ADDED_NODES = range(5, 10)


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    expected_version = mesh.get_status(0)["addressBookVersion"]
    save_stopped_machines(mesh, NODES, "real")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_until_ready(ADDED_NODES)
    mesh.run_command("topology", "activate")
    mesh.stop_nodes(ADDED_NODES if IS_CONTROL else [])
    restart_from_machines(mesh, NODES, "real")
    wait_after_rollback(mesh, NODES)  # The rehearsal used the real directories, so this `resume` is true.
    if wait_until(lambda: mesh.get_status(0).get("addressBookVersion", expected_version) != expected_version, 15):
        return "the real mesh adopted the rehearsal's address book"


run_rollback_variants(run_test, FALSE_RESUME_ONLY)
