#!/usr/bin/env python3
# A Go service runs through a CA rotation, and then adds a second identity with WithIdentity(LoadConfig(DIRECTORY).TLS).
# The CA is rotated again. CONTROL=1 creates the second client with New.
# Expected (SEC-18, API-21): both identities get verdicts without a restart.
import os, shutil, time
from harness import *
from rotation_support import Probe


def run_test(directory):
    probe, mesh = Probe(directory), Mesh(f"{directory}/mesh")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, create_signers("eur"))
    first, second = f"{mesh.directory}/client", f"{directory}/bank-7"

    def rotate_ca(services):
        for step in (["ca", "add"], ["ca", "activate"], ["identity", "renew"], ["identity", "renew", *services], ["ca", "retire"]):
            mesh.run_command(*step)
            for service in services:
                shutil.copy(f"{mesh.directory}/admin/ca.pem", service)
        time.sleep(3)

    def create_client(command, client_directory):
        probe.run_command(command, client_directory)
        if (result := probe.run_command("verify", client_directory)) != "ok":
            raise RuntimeError(f"setup: {result}")

    create_client("new", first)
    rotate_ca([])
    mesh.run_command("identity", "issue", "bank-7/payments", "--output", second)
    create_client("new" if os.environ.get("CONTROL") else "with-identity", second)
    rotate_ca([second])
    results = [probe.run_command("verify", client_directory) for client_directory in (first, second)]
    return None if results == ["ok", "ok"] else f"expected a verdict for both identities; actual: {results}"


run_scenario(run_test)
