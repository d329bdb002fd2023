#!/usr/bin/env python3
# Trigger: a group returns to a backup of data/ and loses an acceptance. `restore` runs on a machine whose clock is two hours behind the verifiers'.
# `acceptances` then lists a period that contains the lost acceptance and the restore.
# Expected: either `restore` rejects the clock, as it does one that is ahead, or `acceptances` reports the list as incomplete (docs/registry.md, "Exports").
# The verifiers get the offset, so that the commands' clock stays inside the certificates' validity. CONTROL=1 gives all processes the same clock.
from capacity.process_clock import set_clock_offset
from harness import *

NODES = range(6)
CLOCK_OFFSET_SECONDS = 0 if os.environ.get("CONTROL") else 2 * 3600


def start_with_clock_offset(mesh):
    mesh.start_nodes(NODES)
    if not wait_until(lambda: all("nodeId" in mesh.get_status(node) for node in NODES), 30):
        raise RuntimeError("setup: the nodes do not answer")
    for node in NODES:
        set_clock_offset(mesh.processes[node], CLOCK_OFFSET_SECONDS)


def list_rounds(mesh, since):
    result = mesh.run_command("acceptances", "--since", since, must_succeed=False)
    return result.returncode, sorted(int(json.loads(line)["round"]) for line in result.stdout.splitlines())


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", 6, 6), create_signers("eur")
    start_with_clock_offset(mesh)
    mesh.register_committee("eur", 1, signers)
    since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + CLOCK_OFFSET_SECONDS - 600))
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "before the backup", signers[:7]), ACCEPT)
    mesh.create_snapshot(NODES, "backup")
    mesh.require_verdict(0, sign_certificate("eur", 1, 2, "after the backup", signers[:7]), ACCEPT)
    if not wait_until(lambda: list_rounds(mesh, since) == (0, [1, 2]), 20):
        raise RuntimeError(f"setup: `acceptances` gives {list_rounds(mesh, since)}, expected status 0 and rounds 1 and 2")

    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.restore_snapshot(NODES, "backup")
    start_with_clock_offset(mesh)
    if not mesh.wait_until_held(NODES):
        raise RuntimeError(f"setup: the group does not ask for a restore: {mesh.describe_nodes(NODES)}")
    result = mesh.run_command("restore", must_succeed=False)
    if result.returncode != 0 and "clock" in result.stderr:
        return None
    if result.returncode != 0 or not mesh.wait_until_ready(NODES):
        raise RuntimeError(f"setup: `restore` exited with status {result.returncode}: {result.stderr}")

    exit_status, rounds = list_rounds(mesh, since)
    print(f"`acceptances` exits with status {exit_status}, and lists rounds {rounds}")
    if exit_status == 0 and rounds != [1, 2]:
        return f"expected rounds [1, 2] or a nonzero exit status from `acceptances`; got rounds {rounds} and status 0"


run_scenario(run_test)
