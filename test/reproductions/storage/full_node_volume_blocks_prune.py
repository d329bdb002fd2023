#!/usr/bin/env python3
# Each node's whole directory is on its own volume, with its undeclared anchor. Another file fills every volume, and the operator prunes. Needs root.
# Expected: the prune is stored (docs/operations.md, "Full disk"). CONTROL=1 leaves the space free. HAS_LOAD=1 sends releases on the full disks.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", is_declared=False), create_signers("eur")
    save_machines(mesh, NODES, "initial")
    volumes = [f"{mesh.directory}/nodes/node-{node}" for node in NODES]
    for node, volume in zip(NODES, volumes):
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", volume], check=True)
        shutil.copytree(f"{mesh.directory}/initial/node-{node}", volume, dirs_exist_ok=True)
    try:
        mesh.start_until_ready(NODES)
        mesh.register_committee("eur", 1, signers)
        for round_number in range(200):
            mesh.require_verdict(4, sign_certificate("eur", 1, round_number, "first", signers), ACCEPT)
        time.sleep(3)
        for volume in [] if IS_CONTROL else volumes:
            fill_volume(volume)
        for round_number in range(200, 3000) if os.environ.get("HAS_LOAD") else []:
            response = mesh.verify_certificate(4, sign_certificate("eur", 1, round_number, "first", signers))
            if response.get("verdict") != ACCEPT:
                print(round_number, describe_response(response))
                break
        time.sleep(5)
        result = mesh.apply_registry([{kind: {"committee": "eur", "epoch": 1, "throughRound": 200}} for kind in ("seal", "prune")], "--timeout", os.environ.get("TIMEOUT", "30s"), must_succeed=False)
        print(result.stderr[-500:], [os.path.exists(f"{volume}/data/RESERVE") for volume in volumes], mesh.run_command("status", must_succeed=False).stdout)
        if os.environ.get("VERBOSE"):
            os.system(f"tail -n 12 {mesh.directory}/node-*.log | cut -c1-260; df {volumes[0]}; ls -lR {volumes[0]}")
        if result.returncode:
            return "the prune is not stored on full disks"
    finally:
        mesh.stop_nodes(NODES)
        for volume in volumes:
            subprocess.run(["umount", "--lazy", volume])


run_scenario(run_test)
