#!/usr/bin/env python3
# A rollback of whole machines loses an update of copy A, and copy B gives its ID another key. The operator resolves that in B, as B's error says.
# Expected: "the next `registry apply` from that copy lifts the block for all" (docs/operations.md). CONTROL=1 resolves it in A.
import re
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    first_copy, second_copy = mesh.directory, f"{work_directory}/other"
    save_stopped_machines(mesh, NODES, "image")
    replace_tree(f"{first_copy}/admin", f"{second_copy}/admin")

    def apply_line(directory, line):
        return subprocess.run([QCMESH, "registry", "apply", "-", "--directory", directory], input=json.dumps(line), text=True, capture_output=True)

    apply_line(first_copy, {"lineage": {"id": "spare", "publicKey": Signer("a").public_key}})
    restart_from_machines(mesh, NODES, "image")
    wait_after_rollback(mesh, NODES)
    epoch = int(json.loads(run_in_directory(second_copy, "restore", "--all", "--json").stdout)["unusedEpoch"])
    apply_line(second_copy, {"lineage": {"id": "spare", "publicKey": Signer("b").public_key}})
    errors = {directory: apply_line(directory, build_epoch_line("eur", epoch, signers)).stderr for directory in (first_copy, second_copy)}
    resolving_copy, other_copy = (first_copy, second_copy) if IS_CONTROL else (second_copy, first_copy)
    open(re.search(r"create the empty file (\S+\.resolved)", errors[resolving_copy])[1], "w").close()
    if apply_line(resolving_copy, build_epoch_line("eur", epoch, signers)).returncode:
        raise RuntimeError("the resolving copy is still blocked")
    if (result := apply_line(other_copy, build_epoch_line("eur", epoch + 1, signers))).returncode:
        return f"the other copy is still blocked: {result.stderr.strip()[-120:]}"


run_rollback_variants(run_test, FALSE_RESUME_ONLY)
