#!/usr/bin/env python3
"""Three anchor volumes of group 0 are full, and a registry change times out. The group still decides certificates.
Expected: `explain` predicts the verdict that `verify` gets. CONTROL=1 leaves the volumes empty.
"""
import json, os, sys
sys.path.insert(0, os.path.dirname(os.path.realpath(__file__)))
from full_anchor_support import *


def scenario(work_directory):
    with start_mesh(work_directory) as (mesh, signers):
        fill_anchor_volumes(mesh, [] if os.environ.get("CONTROL") else range(3))
        mesh.register_committee("eur", 2, signers, "--timeout", "4s", must_succeed=False)
        certificate = sign_certificate("eur", 1, 2, "release 2", signers)
        with open(path := f"{work_directory}/certificate.json", "w") as file:
            json.dump(certificate, file)
        predicted = json.loads(mesh.run_command("explain", path, "--json", "--timeout", "3s", must_succeed=False).stdout)["expectedVerdict"]
        print(mesh.run_command("status", must_succeed=False).stdout)
        mesh.require_verdict(3, certificate, ACCEPT)
        if "accept" not in predicted.lower():
            return f"`explain` predicts {predicted}, and the mesh accepts"


run_scenario(scenario)
