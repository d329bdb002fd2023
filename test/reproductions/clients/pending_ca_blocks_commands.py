#!/usr/bin/env python3
# A mesh with an external CA starts the documented rotation with `ca add`. CONTROL=1 omits that step.
# Expected (SEC-18, SEC-07): the registry can still be changed, and an identity revoked, before `ca activate`.
import os
from harness import *
from rotation_support import ExternalCA


def run_test(directory):
    mesh, issuer = Mesh(f"{directory}/mesh"), ExternalCA(directory, "company")
    mesh.run_command("ca", "add", "--certificate", issuer.chain_path)
    for name in ["admin", "client"] + [f"nodes/node-{node}" for node in range(5)]:
        issuer.install_certificate(mesh, f"{mesh.directory}/{name}")
    mesh.run_command("ca", "retire", "--force")
    mesh.tls_context = mesh.load_tls_context(f"{mesh.directory}/client")
    mesh.start_until_ready(range(5))
    if not os.environ.get("CONTROL"):
        mesh.run_command("ca", "add")
    results = [mesh.register_committee("eur", 1, create_signers("eur"), must_succeed=False),
               mesh.run_command("identity", "revoke", "bank-7/payments", "--force", must_succeed=False)]
    errors = [f"{' '.join(result.args[1:3])}: {result.stderr.strip().replace(directory, '')}" for result in results if result.returncode]
    return errors and f"expected exit status 0; actual: {errors}"


run_scenario(run_test)
