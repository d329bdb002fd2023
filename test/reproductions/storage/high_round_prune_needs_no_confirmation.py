#!/usr/bin/env python3
# A script seals and prunes a committee's only epoch through round 10^15, without --yes.
# Expected: the command fails, because that stops the committee. CONTROL=1 omits throughRound.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_range = {"committee": "eur", "epoch": 1} | ({} if IS_CONTROL else {"throughRound": 10**15})
    mesh.run_command("registry", "apply", "-", input_text="\n".join(json.dumps({kind: key_range}) for kind in ("seal", "prune")), must_succeed=False)
    if mesh.decide_certificate(0, sign_certificate("eur", 1, 1, "first", signers), 15).get("verdict") == REFUSE:
        return "the committee was stopped without a confirmation"


run_scenario(run_test)
