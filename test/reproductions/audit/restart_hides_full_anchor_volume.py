#!/usr/bin/env python3
"""Two anchor volumes of group 0 are full, and those nodes report that. They restart, with the volumes still full.
Expected: they still report it, so `status --safe-to-stop` permits no stop that blocks a revocation. CONTROL=1 omits the restart.
"""
import os, signal, sys
sys.path.insert(0, os.path.dirname(os.path.realpath(__file__)))
from full_anchor_support import *

FULL_NODES = range(2)


def scenario(work_directory):
    with start_mesh(work_directory) as (mesh, signers):
        fill_anchor_volumes(mesh, FULL_NODES)
        mesh.register_committee("eur", 2, signers)
        if not wait_until(lambda: all(mesh.get_status(node).get("archiveError") for node in FULL_NODES), 10):
            raise RuntimeError(f"setup: {mesh.describe_nodes(range(6))}")
        for node in [] if os.environ.get("CONTROL") else FULL_NODES:
            mesh.stop_nodes([node], signal.SIGTERM)
            mesh.start_nodes([node])
            mesh.wait_until_ready([node], 10)
        def is_safe_to_stop():
            return mesh.run_command("status", "--safe-to-stop", "node-5", must_succeed=False).returncode == 0
        if wait_until(lambda: not is_safe_to_stop(), 5):
            return None
        mesh.stop_nodes([5], signal.SIGTERM)
        revocation = mesh.apply_registry([{"revoke": {"signer": signers[0].id}}], "--timeout", "8s", must_succeed=False)
        if revocation.returncode != 0:
            return f"node-5 was safe to stop, but a revocation then exits {revocation.returncode}: {revocation.stderr.splitlines()[-1]}"


run_scenario(scenario)
