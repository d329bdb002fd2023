#!/usr/bin/env python3
# `authority rotate` dates the revocations that only admin/ has, so the receipts from before the rotation stay valid.
# CONTROL=1 omits the revocations.
from topology.receipt_support import *


def revoke_nodes(mesh):
    for node in ("node-0", "node-1"):
        write_unpublished_change(mesh, "identity", "revoke", node, "--force")


def rotate_authority(mesh):
    os.remove(f"{mesh.directory}/admin/authority-key.pem")
    mesh.run_command("authority", "rotate", "--recovery-key", f"{mesh.directory}/recovery-key.pem", "--yes", "--reinstate", "node-1")


run_scenario(lambda work_directory: check_late_publication(work_directory, revoke_nodes, rotate_authority))
