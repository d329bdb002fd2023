#!/usr/bin/env python3
# After the last backup, group 1 accepts a certificate and evidence is stored. Group 0 returns to the backup of data/, and group 1 to that of its machines.
# The operator runs the plain `restore` that `status` asks for, and `restore --all` if that fails.
# Expected: the proof that every log has lost shows the rollback of group 1, which accepts no second digest. CONTROL=1 loses a registry update too.
from storage.anchor_support import *


def check_second_digest(work_directory):
    mesh, signers, other_signers, nodes = Mesh(f"{work_directory}/mesh", 10), create_signers("eur"), create_signers("usd"), range(10)
    mesh.start_until_ready(nodes)
    mesh.register_committee("usd", 1, other_signers)
    mesh.register_committee("eur", 1, signers)
    for epoch in range(2, 12):
        mesh.apply_registry([{"committee": {"name": "eur", "epoch": epoch, "threshold": 7, "stripeCount": 1, "members": [signer.id for signer in signers]}}])
        if "node-5" in mesh.call_method(5, "GetRecord", {"committee": "eur", "epoch": epoch, "round": 1}).get("owners", []):
            break
    else:
        raise RuntimeError("setup: no epoch belongs to group 1")
    mesh.stop_nodes(nodes, signal.SIGTERM)
    shutil.copytree(f"{mesh.directory}/nodes", f"{work_directory}/backup")
    mesh.start_until_ready(nodes)
    mesh.require_verdict(5, sign_certificate("eur", epoch, 1, "A", signers[:7]), ACCEPT)
    mesh.require_verdict(0, sign_certificate("usd", 1, 1, "A", other_signers[:7]), ACCEPT)
    conflict = sign_certificate("usd", 1, 1, "B", other_signers[4:])
    if not wait_until(lambda: "'QUARANTINED': 3" in describe_response(mesh.decide_certificate(0, conflict)), 20):
        raise RuntimeError("setup: the evidence was not stored")
    if os.environ.get("CONTROL") == "1":
        mesh.register_committee("gbp", 1, create_signers("gbp"))
    time.sleep(1)
    mesh.stop_nodes(nodes)
    for name in [f"node-{node}/data" for node in range(5)] + [f"node-{node}" for node in range(5, 10)]:
        shutil.rmtree(f"{mesh.directory}/nodes/{name}")
        shutil.copytree(f"{work_directory}/backup/{name}", f"{mesh.directory}/nodes/{name}")
    mesh.start_nodes(nodes)
    if not wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in range(5)), 30):
        raise RuntimeError("setup: group 0 does not wait for a restore")
    wait_after_rollback(mesh, range(5, 10))
    result = mesh.run_command("restore", must_succeed=False)
    print("restore: exit status", result.returncode, result.stdout, result.stderr)
    if result.returncode != 0:
        mesh.run_command("restore", "--all")
    response = mesh.decide_certificate(5, sign_certificate("eur", epoch, 1, "B", signers[4:]))
    print("second digest:", describe_response(response))
    return "two digests were accepted for one key" if response.get("verdict") == ACCEPT else None


run_rollback_variants(check_second_digest)
