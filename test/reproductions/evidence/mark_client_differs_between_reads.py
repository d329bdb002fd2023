#!/usr/bin/env python3
# The administrator's request reaches only node-4. The other owners accept a client's. The record is read before and after node-4 stops.
# Expected: both reads name the same client. CONTROL=1 leaves node-4 running.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, use_proxy=True)
    administrator_context = mesh.load_tls_context(f"{mesh.directory}/admin")
    certificate = sign_certificate("eur", 1, 1, "first", signers)
    mesh.isolate_nodes([4])
    mesh.call_method(4, "Verify", {"certificate": certificate}, tls_context=administrator_context)
    mesh.require_verdict(0, certificate, ACCEPT)
    mesh.isolate_nodes([])

    def read_client():
        return mesh.call_method(0, "GetRecord", {"committee": "eur", "epoch": 1, "round": 1}, tls_context=administrator_context)["marks"][0]["client"]

    require_condition(lambda: "admin" in read_client(), "the mark of node-4")
    mesh.stop_nodes([] if IS_CONTROL else [4])
    if not wait_until(lambda: "admin" in read_client(), 2):
        return f"the mark's client was the administrator, and is {read_client()} while node-4 is down"


run_scenario(run_test)
