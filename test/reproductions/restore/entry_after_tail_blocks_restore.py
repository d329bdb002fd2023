#!/usr/bin/env python3
"""a884166 has salvaged and pruned the store of node-7, in group 1, before a restore. That node and two peers then accept a release, and those two lose their disks.
After the upgrade, the healthy group 0 logs one more entry before the operator runs the advised `restore --all`. If that fails, the script follows "Split view" in docs/operations.md.
Expected: the accepted digest is still listed. CONTROL=1 omits that entry."""
import harness, re
from open.scenario_support import *

ALL_NODES, SURVIVOR = range(10), 7
GROUP = SURVIVOR // 5
OWNERS = ALL_NODES[GROUP * 5:GROUP * 5 + 5]


def run_test(work_directory):
    current_release, harness.QCMESH = harness.QCMESH, os.environ.get("RELEASE") or build_release(work_directory, "a884166")
    mesh = Mesh(f"{work_directory}/mesh", len(ALL_NODES))

    def apply_lines(lines):
        mesh.run_command("registry", "apply", "-", input_text="\n".join(map(json.dumps, lines)))

    def register_committee(name):
        signers = create_signers(name)
        apply_lines([{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in signers] + [build_epoch_line(name, 1, signers)])
        return signers

    mesh.start_until_ready(ALL_NODES)
    register_committee("eur")
    wait_for_registry(mesh, ALL_NODES)
    mesh.create_snapshot(ALL_NODES, "backup")
    usd_signers = register_committee("usd")
    for signer in usd_signers:  # Each equivocation adds a proof and a marker to the log.
        for text in ("first", "second"):
            mesh.require_verdict(0, sign_certificate("usd", 1, 1, text, [signer]), REFUSE)
    time.sleep(1)
    mesh.stop_nodes(ALL_NODES, signal.SIGTERM)
    mesh.restore_snapshot(set(ALL_NODES) - {SURVIVOR}, "backup")
    for path in glob.glob(f"{mesh.get_data_directory(SURVIVOR)}/*"):
        with open(path, "r+b") as file:
            for match in re.finditer(re.escape(usd_signers[0].id.encode()), file.read()):
                file.seek(match.start())
                file.write(b"?")
    mesh.start_nodes(ALL_NODES)
    time.sleep(4)
    mesh.run_command("restore", "--all")
    signers = register_committee("chf")
    apply_lines([{kind: {"committee": "eur", "epoch": 1, "throughRound": 2**64 - 1}} for kind in ("seal", "prune")])
    wait_for_registry(mesh, ALL_NODES)
    time.sleep(3)  # The prune runs in the background.
    round_number = mesh.find_round("chf", 1, GROUP)
    mesh.stop_nodes(OWNERS[:2], signal.SIGTERM)
    mesh.require_verdict(SURVIVOR, sign_certificate("chf", 1, round_number, "first", signers[:7]), ACCEPT)
    time.sleep(0.5)
    mesh.stop_nodes(ALL_NODES, signal.SIGTERM)

    harness.QCMESH = current_release
    for node in OWNERS[3:]:
        mesh.replace_data(node, None)
    mesh.start_nodes(ALL_NODES)
    require_condition(lambda: mesh.wait_until_held(set(ALL_NODES) - set(OWNERS)), "the request for a statement")
    print(mesh.resume_groups("--timeout", "10s", must_succeed=False).stderr)
    if not mesh.wait_until_ready(ALL_NODES, 8):
        print(mesh.get_status(SURVIVOR).get("waitingFor", ""))
        if not IS_CONTROL:
            mesh.register_committee("gbp", 1, create_signers("gbp"), "--timeout", "4s", must_succeed=False)
            time.sleep(2)
        result = mesh.run_command("restore", "--all", "--timeout", "8s", must_succeed=False)
        print(result.stderr)
        if result.returncode:
            mesh.stop_nodes(OWNERS)
            mesh.replace_data(SURVIVOR, None)
            mesh.start_nodes(OWNERS)
            require_condition(lambda: all(mesh.get_status(node).get("needsRestore") for node in OWNERS), "a restore request")
            mesh.run_command("restore", "--all")
    record = mesh.call_method(OWNERS[0], "GetRecord", {"committee": "chf", "epoch": 1, "round": round_number})
    print("log sizes:", [mesh.get_status(node).get("checkpoint", {}).get("size") for node in ALL_NODES])
    return not record["possiblyAcceptedDigests"] and "the only remedy of the split view erased the only copy of an acceptance"


run_scenario(run_test)
