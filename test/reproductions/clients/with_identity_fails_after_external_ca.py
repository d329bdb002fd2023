#!/usr/bin/env python3
"""A service has a second identity through Client.WithIdentity, and the mesh moves to an external CA as docs/operations.md describes.
That identity must go on getting verdicts. CONTROL=1 creates it with client.New."""
import os, sys
sys.path.append(os.environ["HARNESS_DIRECTORY"] + "/clients")
from rotation_support import ExternalCA, Probe
from client_support import *


def run_migration(directory):
    mesh = Mesh(f"{directory}/mesh")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, create_signers("eur"))
    services = [f"{directory}/first", f"{directory}/second"]
    probe = Probe(directory)
    for service, command in zip(services, ["new", "new" if IS_CONTROL else "with-identity"]):
        mesh.run_command("identity", "issue", "bank/" + os.path.basename(service), "--output", service)
        probe.run_command(command, service)
        if (outcome := probe.run_command("verify", service)) != "ok":
            raise RuntimeError(f"setup: {outcome}")
    external = ExternalCA(directory, "company")

    def copy_trust():
        for service in services:
            shutil.copy(f"{mesh.directory}/admin/ca.pem", service)
        time.sleep(2)

    mesh.run_command("ca", "add", "--certificate", external.chain_path)
    copy_trust()
    for identity in [f"{mesh.directory}/{name}" for name in ["admin", "client"] + [f"nodes/node-{node}" for node in range(5)]] + services:
        external.install_certificate(mesh, identity)
    time.sleep(2)
    mesh.run_command("ca", "retire")
    copy_trust()
    if (outcome := probe.run_command("verify", services[0])) != "ok":
        raise RuntimeError(f"setup: the first identity got {outcome}")
    outcomes = [probe.run_command("verify", services[1]) for _ in range(3)]
    if outcomes[-1] != "ok":
        return f"the second identity's files are current, but it gets {outcomes[-1]}"


run_scenario(run_migration)
