#!/usr/bin/env python3
# Copy A of admin/ registers committee "gbp", which accepts a release. Whole machines return to earlier images, and the standby copy B restores the mesh
# and registers "gbp" again at the unused epoch. Copy A, whose journal has the erased epoch, then runs `evidence exposure` for a member.
# Expected: exit status 3, because the release is lost and the journal shows it. CONTROL=1 merges the journals before the restore.
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers, nodes = Mesh(f"{work_directory}/mesh", 10), create_signers("gbp"), range(10)
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, create_signers("eur"))
    mesh.stop_nodes(nodes, signal.SIGTERM)
    shutil.copytree(f"{mesh.directory}/nodes", f"{work_directory}/images")
    shutil.copytree(f"{mesh.directory}/admin", f"{work_directory}/standby/admin")
    mesh.start_until_ready(nodes)
    mesh.register_committee("gbp", 1, signers)
    mesh.require_verdict(0, sign_certificate("gbp", 1, 1, "paid", signers), ACCEPT)
    mesh.stop_nodes(nodes)
    shutil.rmtree(f"{mesh.directory}/nodes")
    shutil.copytree(f"{work_directory}/images", f"{mesh.directory}/nodes")
    mesh.start_nodes(nodes)
    wait_after_rollback(mesh, nodes)
    if os.environ.get("CONTROL") == "1":
        shutil.copytree(f"{mesh.directory}/admin/journal", f"{work_directory}/standby/admin/journal", dirs_exist_ok=True)
    first_copy, mesh.directory = mesh.directory, f"{work_directory}/standby"
    unused_epoch = int(json.loads(run_restore_with_confirmation(mesh, "--all", "--json").stdout)["unusedEpoch"])
    mesh.register_committee("gbp", unused_epoch, signers)
    mesh.directory = first_copy
    result = mesh.run_command("evidence", "exposure", "--signer", signers[0].id, must_succeed=False)
    print(result.stdout, result.stderr, "lost markers in the journal:", len(glob.glob(f"{first_copy}/admin/journal/*.lost")))
    if result.returncode != 3:
        return f"`evidence exposure` exited {result.returncode} without the accepted release, expected 3"


run_rollback_variants(run_test)
