#!/usr/bin/env python3
"""A Go client has fewer file descriptors than the mesh has verifiers, which docs/integration.md permits: "calls wait for handshakes".
It gets one acceptance in each group, and then asks about each again, as before a payment. CONTROL=1 asks about new releases instead."""
import atexit
from harness import *

GROUP_COUNT, DESCRIPTOR_LIMIT = 5, 20

def scenario(work):
    shutil.copy(os.path.dirname(os.path.abspath(__file__)) + "/limit_probe.go.txt", f"{work}/main.go")
    subprocess.run(["go", "build", "-C", os.environ["QCMESH_SOURCE"], "-o", f"{work}/probe", f"{work}/main.go"], check=True, env={**os.environ, "CGO_ENABLED": "0"})
    mesh = Mesh(f"{work}/mesh", 5 * GROUP_COUNT)
    mesh.start_until_ready(range(5 * GROUP_COUNT))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    create_releases = lambda first_round: [sign_certificate("eur", 1, mesh.find_round("eur", 1, group, first_round), "a", signers) for group in range(GROUP_COUNT)]
    releases = create_releases(1)
    probe = subprocess.Popen(["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", f"{work}/probe", f"{mesh.directory}/client"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    atexit.register(probe.kill)

    def verify_certificate(certificate):
        print(json.dumps(certificate), file=probe.stdin, flush=True)
        outcome = probe.stdout.readline().strip()
        print("round", certificate["round"], outcome)
        return outcome

    if any(verify_certificate(release) != "accept" for release in releases):
        raise RuntimeError("setup: a first request was not accepted")
    failures = [outcome for release in (create_releases(1000) if os.environ.get("CONTROL") else releases) if (outcome := verify_certificate(release)) != "accept"]
    if failures:
        return f"{len(failures)} of {GROUP_COUNT} later requests got no verdict in 10 s on a healthy mesh: {failures[0]}"

run_scenario(scenario)
