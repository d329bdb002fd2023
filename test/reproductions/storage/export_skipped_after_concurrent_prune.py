#!/usr/bin/env python3
# `registry prune --export-directory` waits at its question while another command seals and prunes the selected epoch without an export.
# Expected: it exports the acceptance, fails, or warns that it is missing. CONTROL=1 omits the other command.
import pty
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    accept_first_digest(mesh, signers)
    mesh.register_committee("eur", 2, signers)
    accept_first_digest(mesh, signers, epoch=2)
    time.sleep(3)
    controller, terminal = pty.openpty()
    prune = subprocess.Popen(["setsid", "--ctty", QCMESH, "registry", "prune", "--older-than", "2s", "--directory", mesh.directory,
                              "--export-directory", f"{work_directory}/exports"], stdin=terminal, stdout=terminal, stderr=terminal)
    os.close(terminal)
    output = b""
    while b"[y/N]" not in output:
        output += os.read(controller, 4096)
    if not IS_CONTROL:
        mesh.apply_registry([{kind: {"committee": "eur", "epoch": 1}} for kind in ("seal", "prune")])
    os.write(controller, b"y\n")
    exit_status, output = prune.wait(40), " ".join(os.read(controller, 4096).decode().split()[1:])
    print(f"exit status {exit_status}: {output}")
    if exit_status == 0 and "warning" not in output.lower() and not glob.glob(f"{work_directory}/exports/*.jsonl"):
        return f"exit status 0 with no export and no warning: {output}"


run_scenario(run_test)
