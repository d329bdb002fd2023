#!/usr/bin/env python3
# The volume of node-4 fills, and the operator prunes every record to free space. Needs root.
# Expected: node-4 deletes the records. CONTROL=1 leaves the space free.
from pathlib import Path
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes([4], signal.SIGTERM)
    with mount_small_volume(mesh, 4) as volume:
        mesh.start_until_ready([4])
        for round_number in range(200):
            certificate = sign_certificate("eur", 1, round_number, "first", signers)
            mesh.require_verdict(4, certificate, ACCEPT)
        signature = base64.b64decode(certificate["signatures"][0]["signature"])
        mesh.stop_nodes([4], signal.SIGTERM)
        segments = [path for path in Path(volume).glob("*.log") if signature in path.read_bytes()]
        mesh.start_until_ready([4])
        if not IS_CONTROL:
            fill_volume(volume)
        mesh.apply_registry([{kind: {"committee": "eur", "epoch": 1, "throughRound": 200}} for kind in ("seal", "prune")])
        if not wait_until(lambda: not segments[0].exists(), 20):
            return f"node-4 still has {segments[0].name} 20 s after the prune of its records"


run_scenario(run_test)
