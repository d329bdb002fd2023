#!/usr/bin/env python3
# A mesh moves from one external CA to another. A service keeps its certificate from the first, whose issuing CA then expires.
# CONTROL=1 opens the service's connections only after the expiry.
# Expected (SEC-10, SEC-02): "An expired certificate also stops working on open connections."
import os, shutil, time
from harness import *
from rotation_support import ExternalCA, Gateway


def run_test(directory):
    mesh, service = Mesh(f"{directory}/mesh"), f"{directory}/bank-7"
    mesh.run_command("identity", "issue", "bank-7/payments", "--output", service)
    old_ca, new_ca = ExternalCA(directory, "old", validity_seconds=15), ExternalCA(directory, "new")
    identities = [f"{mesh.directory}/{name}" for name in ["admin", "client"] + [f"nodes/node-{node}" for node in range(5)]]
    for issuer, directories in ((old_ca, identities + [service]), (new_ca, identities)):
        mesh.run_command("ca", "add", "--certificate", issuer.chain_path)
        for identity in directories:
            issuer.install_certificate(mesh, identity)
    shutil.copy(f"{mesh.directory}/admin/ca.pem", service)
    mesh.tls_context, service_context = mesh.load_tls_context(f"{mesh.directory}/client"), mesh.load_tls_context(service)
    mesh.start_until_ready(range(5))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)

    def get_verdicts(round_number):
        request = {"certificate": sign_certificate("eur", 1, round_number, "release", signers), "includeReceipt": True}
        return {"gateway": gateway.call_method("Verify", request).get("verdict"),
                "JSON": mesh.call_method(0, "Verify", request, tls_context=service_context).get("verdict")}

    gateway = None
    if not os.environ.get("CONTROL"):
        gateway = Gateway(service, f"{directory}/gateway.sock")
        if set((verdicts := get_verdicts(1)).values()) != {ACCEPT}:
            raise RuntimeError(f"setup: verdicts before the expiry are {verdicts}")
    time.sleep(max(old_ca.expiry_time + int(os.environ.get("WAIT_SECONDS", 5)) - time.time(), 0))
    gateway = gateway or Gateway(service, f"{directory}/gateway.sock")
    verdicts = get_verdicts(2)
    print(verdicts)
    return f"expected no acceptance after the issuing CA's expiry; actual: {verdicts}" if ACCEPT in verdicts.values() else None


run_scenario(run_test)
