#!/usr/bin/env python3
# Committee eur has an expired epoch, and all its epochs are on group 0. Group 1 has only a new epoch of committee usd, and loses its majority.
# Expected: retention prunes the epoch of eur, because it needs only the affected groups. CONTROL=1 stops no node.
from harness import *

AGE_SECONDS = 8


def register_epoch(mesh, name, epoch, signers):
    """Returns the group of the new epoch."""
    mesh.apply_registry([{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in signers]
                        + [{"committee": {"name": name, "epoch": epoch, "threshold": 7, "stripeCount": 1, "members": [signer.id for signer in signers]}}])
    return json.loads(mesh.run_command("committee", name, "--json").stdout)["committees"][-1]["groups"][0]


def scenario(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", 10), create_signers("eur")
    mesh.start_until_ready(range(10))
    # Placement alternates between the groups.
    groups = [register_epoch(mesh, name, epoch, signers) for name, epoch in [("eur", 1), ("usd", 1), ("eur", 2)]]
    if groups != [0, 1, 0]:
        raise RuntimeError(f"setup: the epochs are on groups {groups}, expected [0, 1, 0]")
    for epoch in (1, 2):
        mesh.require_verdict(0, sign_certificate("eur", epoch, 1, "first", signers[:7]), ACCEPT)
    time.sleep(AGE_SECONDS + 1)
    register_epoch(mesh, "usd", 2, signers)
    if os.environ.get("CONTROL") != "1":
        mesh.stop_nodes([5, 6, 7])
    result = mesh.run_command("registry", "prune", "--older-than", f"{AGE_SECONDS}s", "--timeout", "5s", must_succeed=False)
    print(result.stderr + result.stdout)
    if "pruned 1 epochs" not in result.stdout:
        return f"`registry prune` exited {result.returncode} and pruned nothing, although no expired epoch is on group 1"


run_scenario(scenario)
