#!/usr/bin/env python3
"""A Go client has 8 free descriptors for 10 groups of three. integration.md says that calls then wait for handshakes.
It is in coordinated mode, and has used every group. CONTROL=1 uses direct votes."""
from client_support import *

GROUP_COUNT = 10


def run_calls(directory):
    shutil.copy(os.path.join(os.path.dirname(os.path.abspath(__file__)), "descriptor_probe.go.txt"), f"{directory}/probe.go")
    subprocess.run(["go", "build", "-o", f"{directory}/probe", f"{directory}/probe.go"], cwd=os.environ["QCMESH_SOURCE"], check=True)
    mesh = Mesh(f"{directory}/mesh", 3 * GROUP_COUNT, 3)
    mesh.start_until_ready(range(3 * GROUP_COUNT))
    mesh.register_committee("eur", 1, create_signers("eur"))
    rounds = [mesh.find_round("eur", 1, group) for group in range(GROUP_COUNT)]
    probe = start_process([f"{directory}/probe", f"{mesh.directory}/client", 8, "direct" if IS_CONTROL else "coordinated"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def list_failures(selected):
        print(*selected, file=probe.stdin, flush=True)
        return probe.stdout.readline().strip().split("|")[:-1]

    for _ in range(8):
        start_time = time.time()
        print(len(list_failures(rounds)), f"failures in {time.time() - start_time:.1f} s")
    failures = [failure for number in rounds for failure in list_failures([number])]
    if failures:
        return f"with no other call open, {len(failures)} of {GROUP_COUNT} groups get no verdict in 10 s: {failures[0]}"


run_scenario(run_calls)
