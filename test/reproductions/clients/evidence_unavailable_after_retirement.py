#!/usr/bin/env python3
"""A gateway has a rollback alarm. `restore --all` ends it, and group 1 is retired before the gateway has another verdict from it.
Expected (docs/api.md): ListEvidence works after the restore. CONTROL=1 gets one verdict from group 1 before the retirement."""
from clients.quarantine_support import *

def scenario(work):
    mesh, signers, gateway = lose_quarantine(work)
    round_number = mesh.find_round("eur", 1, 1)
    restore_groups(mesh, "--all")
    if not wait_until(lambda: "code" not in gateway.call_method("ListEvidence", {}), 10):
        raise RuntimeError("setup: ListEvidence fails after the restore")
    if IS_CONTROL:
        decide(gateway, signers, 1, round_number)
    mesh.run_command("topology", "drain", 1)
    mesh.apply_registry([{"prune": {"committee": "eur", "epoch": 1}}])
    mesh.run_command("topology", "retire", 1)
    mesh.stop_nodes(range(5, 10))
    start = time.monotonic()
    while "code" in (response := gateway.call_method("ListEvidence", {})):
        if time.monotonic() - start > 80:
            print("health", gateway.get_health(), "and then", gateway.call_method("ListEvidence", {}))
            return f"ListEvidence fails for 80 s after the retirement: {response}"
        time.sleep(1)
    print(f"ListEvidence works after {time.monotonic() - start:.0f} s")
    if time.monotonic() - start > 10:
        return "ListEvidence failed for over 10 s"

run_scenario(scenario)
