#!/usr/bin/env python3
# Node-4 is paused, like a machine that is off. Node-2 and node-3 are restarted in turn, so three owners are always ready.
# CONTROL=1 kills node-4 instead, so that its address refuses connections.
# Expected (API-27, VER-23, API-18): a failed owner is dialed "at once if a majority needs it", and the gateway accepts.
import itertools, os, signal, time
from harness import *
from rotation_support import Gateway

TRIAL_COUNT = 6


def run_test(directory):
    mesh = Mesh(f"{directory}/mesh")
    mesh.start_until_ready(range(5))
    signers, rounds = create_signers("eur"), itertools.count(1)
    mesh.register_committee("eur", 1, signers)
    sign_next = lambda: sign_certificate("eur", 1, next(rounds), "release", signers)
    gateway = Gateway(f"{mesh.directory}/client", f"{directory}/gateway.sock")
    get_verdict = lambda: gateway.call_method("Verify", {"certificate": sign_next()}).get("verdict")
    if get_verdict() != ACCEPT:
        raise RuntimeError("setup: the gateway did not accept")
    mesh.processes[4].send_signal(signal.SIGKILL if os.environ.get("CONTROL") else signal.SIGSTOP)
    stopped_node, verdicts = 3, []
    mesh.stop_nodes([stopped_node])
    for _ in range(TRIAL_COUNT):
        wait_until(lambda: get_verdict() is None, 2.5)  # Calls continue while the node is down.
        mesh.start_nodes([stopped_node])
        if not wait_until(lambda: get_verdict() and mesh.get_status(stopped_node).get("ready"), 20):
            raise RuntimeError(f"setup: node-{stopped_node} is not ready")
        stopped_node = 2 if stopped_node == 3 else 3
        mesh.stop_nodes([stopped_node])
        mesh.require_verdict(0, sign_next(), ACCEPT)
        start = time.monotonic()
        verdicts.append(get_verdict())
        print(f"{verdicts[-1]} after {time.monotonic() - start:.2f} s")
    return HOLD in verdicts and f"expected acceptances, as node-0 had just given; actual: the gateway held {verdicts.count(HOLD)} of {TRIAL_COUNT} calls"


run_scenario(run_test)
