#!/usr/bin/env python3
# A copy of admin/ that reaches no node replaces node-4 on another host, as in a rehearsal. That replacement later starts where it can reach the real mesh.
# Expected: the real nodes keep their address book, and the real node-4 keeps running.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    rehearsal = f"{work_directory}/rehearsal"
    replace_tree(f"{mesh.directory}/admin", f"{rehearsal}/admin")
    mesh.stop_nodes(NODES, signal.SIGTERM)
    run_in_directory(rehearsal, "topology", "replace", "node-4", "--without-quorum", "--host", "127.0.0.14", "--yes")
    mesh.start_until_ready(NODES)
    replacement = subprocess.Popen([QCMESH, "node", "--id", "node-4", "--directory", rehearsal], stderr=subprocess.DEVNULL)
    time.sleep(5)
    replacement.kill()
    describe_nodes(mesh, NODES)
    if not mesh.get_status(4).get("ready"):
        return "the rehearsal's address book has revoked the real node-4"


run_scenario(run_test)
