"""Stores a mark with a wrong time at every owner."""
from capacity.process_clock import set_clock_offset
from open.scenario_support import *


def store_mark_with_clock_offset(mesh, certificate, offset_seconds):
    set_clock_offset(mesh.processes[4], offset_seconds)
    time.sleep(1)  # A forward step starts a recovery.
    mesh.wait_until_ready([4])
    mesh.isolate_nodes([4])
    require_condition(lambda: mesh.verify_certificate(4, certificate).get("verdict") == HOLD, "a hold at node-4")
    set_clock_offset(mesh.processes[4], 0)
    mesh.isolate_nodes([])
    time.sleep(5)  # anti-entropy
