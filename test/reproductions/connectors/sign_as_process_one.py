#!/usr/bin/env python3
# `sign` is PID 1 of its namespace, as in a container. SIGTERM arrives together with the end of the pipe, after half of the payload. Needs root.
# Expected: no certificate. The race is repeated 5,000 times. CONTROL=1 omits the PID namespace.
import os, signal, subprocess
from concurrent.futures import ThreadPoolExecutor
from harness import *


def run_trial(work_directory):
    with subprocess.Popen(["unshare", "--fork", *([] if os.environ.get("CONTROL") else ["--pid"]), QCMESH, "sign", "--committee", "eur", "--epoch", "1", "--round", "1",
                           "--payload", "-", "a.pem"], cwd=work_directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as command:
        command.stdin.write(bytes(1 << 20))  # It exceeds the pipe's buffer, so `sign` is reading when this returns.
        command.stdin.flush()
        with open(f"/proc/{command.pid}/task/{command.pid}/children") as file:
            os.kill(int(file.read()), signal.SIGTERM)
        command.stdin.close()
        if b"signatures" in command.stdout.read():
            return "after SIGTERM, `sign` printed a certificate for a truncated payload"


def run_test(work_directory):
    subprocess.run([QCMESH, "keygen", "--output", "a.pem"], cwd=work_directory, check=True, capture_output=True)
    with ThreadPoolExecutor(8) as pool:
        return next(filter(None, pool.map(run_trial, [work_directory] * 5000)), None)


run_scenario(run_test)
