#!/usr/bin/env python3
# While `registry prune` waits at its question (a long scan has the same effect), the used successor, epoch 2, is sealed as a mistake.
# Expected: epoch 1 is now the committee's highest open epoch, so the command keeps it. CONTROL=1 seals epoch 2 before the command starts.
import pty
from harness import *

AGE_SECONDS = 3


def read_terminal(terminal, end_text=None):
    output = b""
    try:
        while (end_text is None or end_text not in output) and (data := os.read(terminal, 4096)):
            output += data
    except OSError:  # The command has exited.
        pass
    print(output.decode())
    return output


def scenario(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(range(5))
    for epoch in (1, 2):
        mesh.register_committee("eur", epoch, signers)
        mesh.require_verdict(0, sign_certificate("eur", epoch, 1, "first", signers[:7]), ACCEPT)
    time.sleep(AGE_SECONDS + 2)
    seal = [{"seal": {"committee": "eur", "epoch": 2}}]
    if os.environ.get("CONTROL") == "1":
        mesh.apply_registry(seal)
    process_id, terminal = pty.fork()
    if process_id == 0:
        os.execv(QCMESH, [QCMESH, "registry", "prune", "--directory", mesh.directory, "--older-than", f"{AGE_SECONDS}s"])
    if b"[y/N]" in read_terminal(terminal, b"[y/N]"):
        mesh.apply_registry(seal)
        os.write(terminal, b"y\n")
        read_terminal(terminal)
    elif os.environ.get("CONTROL") != "1":
        raise RuntimeError("setup: the command asked no question")
    exit_status = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    response = mesh.decide_certificate(0, sign_certificate("eur", 1, 2, "first", signers[:7]))
    if response.get("verdict") != ACCEPT:
        return f"`registry prune` exited {exit_status} and pruned the committee's only open epoch: {describe_response(response)}"


run_scenario(scenario)
