#!/usr/bin/env python3
# node-0 forwards one JSON request to group 1. That group then has nine cold starts, and its disks are emptied and refilled
# one at a time. Nothing is lost. Expected: node-0 goes on serving that group's keys. CONTROL=1 omits the refills.
from harness import *


def run_test(work_directory):
    mesh, owners, signers = Mesh(f"{work_directory}/mesh", 10), range(5, 10), create_signers("eur")
    mesh.start_until_ready(range(10))
    mesh.register_committee("eur", 1, signers)
    first_round = mesh.find_round("eur", 1, 1)
    certificate = sign_certificate("eur", 1, mesh.find_round("eur", 1, 1, first_round + 1), "second", signers)
    mesh.require_verdict(0, sign_certificate("eur", 1, first_round, "first", signers), ACCEPT)
    for _ in range(9):
        mesh.stop_nodes(owners, signal.SIGTERM)
        mesh.start_until_ready(owners)
    for node in [] if os.environ.get("CONTROL") else owners:
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.replace_data(node, None)
        mesh.start_until_ready([node])
    mesh.require_verdict(1, certificate, ACCEPT)
    response = mesh.decide_certificate(0, certificate, 20)
    if response.get("verdict") != ACCEPT:
        status = mesh.run_command("status", must_succeed=False)
        return (f"node-1 accepts, but node-0 gives {describe_response(response)} for 20 s; its ready is {mesh.get_status(0).get('ready')}, "
                f"`status` exits {status.returncode}, its log mentions a rollback: {'rollback' in open(f'{mesh.directory}/node-0.log').read().lower()}")


run_scenario(run_test)
