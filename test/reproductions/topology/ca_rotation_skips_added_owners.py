#!/usr/bin/env python3
"""`ca activate` fails while any node does not accept the new CA, including an added owner that counts in no quorum yet.
A growth has stopped at step 1, with the added owner running on its own machine. `ca add` follows, and that machine does not get the new ca.pem.
CONTROL=1 completes the growth first.
"""
import os
from harness import Mesh, run_scenario, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
ADDED_NODE = 5000000


def rotate_during_growth(work_directory):
    mesh = Mesh(f"{work_directory}/mesh", 5, 5)
    mesh.start_until_ready(range(5))
    mesh.run_command("topology", "grow", "--timeout", "1s", must_succeed=False)
    mesh.start_nodes([ADDED_NODE], machine_directory=f"{work_directory}/machine")
    mesh.load_endpoints()
    if not wait_until(lambda: "listening" in open(f"{mesh.directory}/node-{ADDED_NODE}.log").read(), 10):
        raise RuntimeError("setup: the added owner does not start")
    if IS_CONTROL:
        mesh.run_command("topology", "grow")
    mesh.run_command("ca", "add")
    if mesh.run_command("ca", "activate", "--timeout", "8s", must_succeed=False).returncode != 0:
        return None
    mesh.run_command("identity", "renew")
    retirement = mesh.run_command("ca", "retire", "--yes", must_succeed=False)
    growth = mesh.run_command("topology", "grow", "--timeout", "3s", must_succeed=False)
    print(growth.stderr)
    return f"expected `ca activate` to fail, but it exits 0, `ca retire` {retirement.returncode}, and the growth then {growth.returncode}"


run_scenario(rotate_during_growth)
