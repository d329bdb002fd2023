#!/usr/bin/env python3
# The release RELEASE is killed after 40,000 decisions. This release starts with two of five volumes full, and is killed
# at random moments of its starts and conversions. Needs root.
# Expected: the group decides at once, every index is converted once there is room, and each disk has every acceptance.
import re

import harness
from open.scenario_support import *

RELEASE, FULL_NODES = os.environ.get("RELEASE", "e26886b"), [3, 4]


def list_acceptances(mesh):
    """A majority of the owners suffices, so the only allowed reason for an incomplete list is that the others did not answer."""
    result = mesh.run_command("acceptances", "--since", "2000-01-01T00:00:00Z", must_succeed=False)
    reasons = [line for line in result.stderr.splitlines() if line.startswith("The list")]
    if result.returncode != 0 and (result.returncode != 3 or len(reasons) != 1 or "did not answer" not in reasons[0]):
        raise RuntimeError(f"qcmesh acceptances exited with status {result.returncode}: {result.stderr}")
    lines = result.stdout.splitlines()
    return {(line["committee"], line["epoch"], line["round"], line["headDigest"]) for line in map(json.loads, lines)}


def kill_during_starts(mesh, nodes):
    for _ in range(10):
        mesh.stop_nodes(nodes)
        mesh.start_nodes(nodes)
        time.sleep(random.uniform(0, 0.3))


def run_test(work_directory):
    current_binary = harness.QCMESH
    harness.QCMESH = build_release(work_directory, RELEASE)
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(NODES)
    lines = [{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in signers]
    lines.append({"committee": {"name": "eur", "epoch": "1", "threshold": 7, "members": [signer.id for signer in signers]}})
    mesh.run_command("registry", "apply", "-", input_text="\n".join(map(json.dumps, lines)))  # Earlier releases lack the harness's flags.
    mesh.run_command("load", "--rate", 1000, "--duration", "40s", "--committees", 20, "--signers", 220, "--conflict-rate", 0)
    accept_first_digest(mesh, signers)
    time.sleep(3)  # Anti-entropy gives every owner every record.
    mesh.stop_nodes(NODES)
    released_runs = glob.glob(f"{mesh.directory}/nodes/*/data/*.run")
    require_condition(lambda: len(released_runs) >= len(NODES), "the release's index files")
    harness.QCMESH = current_binary
    with contextlib.ExitStack() as mounts:
        volumes = [mounts.enter_context(mount_small_volume(mesh, node, "256m")) for node in FULL_NODES]
        for volume in volumes:
            fill_volume(volume)
        kill_during_starts(mesh, NODES)
        mesh.stop_nodes(NODES)
        start = time.monotonic()
        mesh.start_nodes(NODES)
        while mesh.verify_certificate(0, sign_certificate("eur", 1, 2, "first", signers[:7])).get("verdict") != ACCEPT:
            if time.monotonic() > start + 30:
                return f"no verdict after 30 s: {mesh.describe_nodes(NODES)}"
            mesh.resume_groups("--timeout", "1s", must_succeed=False)
        print(f"first verdict after {time.monotonic() - start:.1f} s; {mesh.describe_nodes(FULL_NODES)}")
        expected = list_acceptances(mesh)
        require_condition(lambda: len(expected) >= 40_000, "40,000 acceptances")
        for volume in volumes:
            os.remove(f"{volume}/filler")
        kill_during_starts(mesh, FULL_NODES)
        if not mesh.wait_until_ready(NODES) or not wait_until(lambda: not any(map(os.path.exists, released_runs)), 30):
            return f"not converted after 30 s: {mesh.describe_nodes(NODES)}"
        if stale_nodes := [node for node in NODES if re.search("disk is stale|salvag", open(f"{mesh.directory}/node-{node}.log").read())]:
            return f"nodes {stale_nodes} lost records"
        mesh.stop_nodes([0, 1])
        if missing := expected - list_acceptances(mesh):
            return f"{len(missing)} acceptances are missing"
        return check_second_digest(mesh, signers, node=3)


run_scenario(run_test)
