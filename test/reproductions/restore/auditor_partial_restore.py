#!/usr/bin/env python3
# All machines of two groups, and admin/, return to images from before an acceptance in group 1 and a registry update that an auditor has seen.
# The operator restores group 0 only. Expected: the auditor's list stays incomplete. CONTROL=1 omits that restore.
from storage.anchor_support import *

ALL_NODES = range(10)


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh", 10)
    mesh.start_until_ready(ALL_NODES)
    committees = {name: create_signers(name) for name in ("a", "b")}
    for name, signers in committees.items():
        mesh.apply_registry([{"lineage": {"id": s.id, "publicKey": s.public_key}} for s in signers] + [build_epoch_line(name, 1, signers, stripeCount=1)])
    wait_for_registry(mesh, ALL_NODES)
    name = next(name for name in committees if "node-5" in mesh.call_method(0, "GetRecord", {"committee": name, "epoch": 1, "round": 1})["owners"])
    signers, auditor_directory = committees[name], f"{work_directory}/auditor"
    mesh.run_command("identity", "issue", "auditor/risk", "--output", f"{auditor_directory}/client")

    def fetch_exposure(label, directory):
        result = subprocess.run([QCMESH, "evidence", "exposure", "--signer", signers[0].id, "--json", "--directory", directory], capture_output=True, text=True)
        exposure = json.loads(result.stdout)
        print(f"{label}: exit status {result.returncode}, incomplete={exposure['incomplete']}, releases={len(exposure['releases'] or [])}", result.stderr.strip())
        return exposure

    save_stopped_machines(mesh, ALL_NODES, "image")
    shutil.copytree(f"{mesh.directory}/admin", f"{work_directory}/admin-image")
    mesh.require_verdict(5, sign_certificate(name, 1, 1, "first", signers[:7]), ACCEPT)
    mesh.register_committee("later", 1, create_signers("later"))
    fetch_exposure("auditor before the rollback", auditor_directory)
    restart_from_machines(mesh, ALL_NODES, "image")
    replace_tree(f"{work_directory}/admin-image", f"{mesh.directory}/admin")
    wait_after_rollback(mesh, ALL_NODES)
    fetch_exposure("auditor after the rollback", auditor_directory)
    if not IS_CONTROL:
        mesh.run_command("restore", "--group", 0, "--yes")
    exposure = fetch_exposure("auditor", auditor_directory)
    if not exposure["incomplete"] and not exposure["releases"]:
        return "the auditor's exposure omits an accepted release, with incomplete=false"


run_rollback_variants(run_test, FALSE_RESUME_ONLY)
