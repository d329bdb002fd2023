#!/usr/bin/env python3
# `qcmesh sign --payload -` gets SIGQUIT, and only after kill() has returned does its input end.
# Expected (journal/bugs/sign-after-interrupt.md): no signature of the truncated payload. CONTROL=1 sends SIGHUP.
import resource
from harness import *

RUN_COUNT = 500


def run_test(work_directory):
    signal_number = signal.SIGHUP if os.environ.get("CONTROL") else signal.SIGQUIT
    signal.signal(signal_number, lambda *_: None)  # Children then get the default action.
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    subprocess.run([QCMESH, "keygen", "--output", "a.pem"], cwd=work_directory, check=True, capture_output=True)
    exit_statuses = []
    for _ in range(RUN_COUNT):
        command = subprocess.Popen([QCMESH, "sign", "--committee", "eur", "--epoch", "1", "--round", "1", "--payload", "-", "a.pem"],
                                   cwd=work_directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        command.stdin.write(b"x" * 70000)  # This exceeds the pipe's capacity, so the command has begun to read.
        command.stdin.flush()
        command.send_signal(signal_number)
        if b"headDigest" in command.communicate()[0]:
            exit_statuses.append(command.returncode)
    if exit_statuses:
        return f"after {signal_number.name}, {len(exit_statuses)} of {RUN_COUNT} runs signed, and {exit_statuses.count(0)} of those exited 0"


run_scenario(run_test)
