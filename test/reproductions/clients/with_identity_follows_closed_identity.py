#!/usr/bin/env python3
"""A service replaces a revoked identity through Client.WithIdentity, and closes the first client. A later CA rotation updates only the
directory in use. That identity must go on getting verdicts. CONTROL=1 also updates the revoked identity's ca.pem."""
from rotation_support import Probe
from client_support import *


def run_rotation(directory):
    mesh = Mesh(f"{directory}/mesh")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, create_signers("eur"))
    first, second, probe = f"{directory}/first", f"{directory}/second", Probe(directory)
    for service, command in ((first, "new"), (second, "with-identity")):
        mesh.run_command("identity", "issue", "bank/" + os.path.basename(service), "--output", service)
        probe.run_command(command, service)
        if (outcome := probe.run_command("verify", service)) != "ok":
            raise RuntimeError(f"setup: {outcome}")
    probe.run_command("close", first)
    mesh.run_command("identity", "revoke", "bank/first")
    mesh.run_command("ca", "add")
    for service in [first, second] if IS_CONTROL else [second]:
        shutil.copy(f"{mesh.directory}/admin/ca.pem", service)
    for arguments in (["ca", "activate"], ["identity", "renew"], ["identity", "renew", second], ["ca", "retire"]):
        mesh.run_command(*arguments)
    shutil.copy(f"{mesh.directory}/admin/ca.pem", second)
    time.sleep(3)
    if (outcome := probe.run_command("verify", second)) != "ok":
        return f"the second identity's files are current, but it gets {outcome}"


run_scenario(run_rotation)
