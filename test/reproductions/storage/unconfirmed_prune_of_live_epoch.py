#!/usr/bin/env python3
# Committee eur has the live epoch 1, and a mistyped epoch 999 that is sealed. Without a terminal or --yes, a file seals and prunes epoch 1.
# Expected: `registry apply` exits 2 and changes nothing, because the file stops the committee. CONTROL=1 registers no epoch 999.
from harness import *


def scenario(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, signers)
    if os.environ.get("CONTROL") != "1":
        mesh.register_committee("eur", 999, signers)
        mesh.apply_registry([{"seal": {"committee": "eur", "epoch": 999}}])
    certificate = sign_certificate("eur", 1, 1, "first", signers[:7])
    mesh.require_verdict(0, certificate, ACCEPT)
    text = "\n".join(json.dumps({kind: {"committee": "eur", "epoch": 1}}) for kind in ("seal", "prune"))
    result = mesh.run_command("registry", "apply", "-", input_text=text, must_succeed=False)
    print(result.stderr + result.stdout)
    response = mesh.decide_certificate(0, certificate)
    if response.get("verdict") != ACCEPT:
        return f"without --yes, `registry apply` exited {result.returncode} and pruned the only open epoch: {describe_response(response)}"


run_scenario(scenario)
