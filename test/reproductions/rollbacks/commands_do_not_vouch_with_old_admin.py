#!/usr/bin/env python3
"""All of group 0 is installed again, admin/ is the copy from `init`, and group 1 is down.
Expected: neither `resume`, `topology activate` nor `registry apply` vouches for a first start, so the disks stay new.
"""
import shutil, signal
from harness import *


def scenario(work_directory):
    mesh, initial = Mesh(f"{work_directory}/mesh", 12, 6, is_declared=False), f"{work_directory}/initial"
    shutil.copytree(mesh.directory, initial)
    mesh.start_until_ready(range(12))
    mesh.register_committee("eur", 1, signers := create_signers("bank"))
    mesh.stop_nodes(range(12), signal.SIGTERM)
    for path in ["admin"] + [f"nodes/node-{node}" for node in range(6)]:
        shutil.rmtree(f"{mesh.directory}/{path}")
        shutil.copytree(f"{initial}/{path}", f"{mesh.directory}/{path}")
    mesh.start_nodes(range(6))
    def are_disks_new():
        return all(mesh.get_status(node).get("diskTrust") == "new" for node in range(6))
    if not wait_until(are_disks_new, 30):
        raise RuntimeError(f"setup: {mesh.describe_nodes(range(6))}")
    commands = {"resume": lambda: mesh.resume_groups("--timeout", "5s", must_succeed=False),
                "topology activate": lambda: mesh.run_command("topology", "activate", "--timeout", "5s", must_succeed=False),
                "registry apply": lambda: mesh.register_committee("eur", 1, signers, "--timeout", "5s", must_succeed=False)}
    for name, run_command in commands.items():
        run_command()
        if not are_disks_new():
            return f"`{name}` has vouched for the reinstalled group"


run_scenario(scenario)
