#!/usr/bin/env python3
# Fills the volume of node-4 until the node fails, registers the committee's next epoch, and sends one of its releases to node-4. Needs root.
# Expected: the node asks the other owners, and answers accept. CONTROL=1 registers the epoch before the disk is full.
import os, shutil, subprocess
from harness import *

IS_CONTROL = os.environ.get("CONTROL") == "1"


def run_on_volume(mesh, volume):
    mesh.start_until_ready(range(5))
    signers = create_signers("eur")
    for epoch in (1, 2) if IS_CONTROL else (1,):
        mesh.register_committee("eur", epoch, signers)
    subprocess.run(["dd", "if=/dev/zero", f"of={volume}/filler", "bs=4096", "count=8192"], capture_output=True)
    for round_number in range(1, 20000):
        mesh.require_verdict(0, sign_certificate("eur", 1, round_number, "release", signers[:7]), ACCEPT)
        if "working disk" in mesh.get_status(4).get("waitingFor", ""):
            break
    else:
        raise RuntimeError("setup: node-4 has not failed")
    mesh.require_verdict(4, sign_certificate("eur", 1, 0, "release", signers[:7]), ACCEPT)
    mesh.register_committee("eur", 2, signers)
    certificate = sign_certificate("eur", 2, 1, "release", signers[:7])
    mesh.require_verdict(0, certificate, ACCEPT)
    response = mesh.decide_certificate(4, certificate, 12)
    if response.get("verdict") != ACCEPT:
        return f"four owners are ready, but for 12 s node-4 answered {describe_response(response)}"


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh")
    volume = mesh.get_data_directory(4)
    shutil.copytree(volume, f"{work_directory}/initial")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", volume], check=True)
    try:
        shutil.copytree(f"{work_directory}/initial", volume, dirs_exist_ok=True)
        return run_on_volume(mesh, volume)
    finally:
        mesh.close_mesh()
        subprocess.run(["umount", "--lazy", volume])


run_scenario(run_test)
