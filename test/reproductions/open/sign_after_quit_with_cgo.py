#!/usr/bin/env python3
# In a build with cgo, which is what README's `go install` gives where a C compiler exists,
# `qcmesh sign --payload -` gets SIGQUIT, and only after kill() has returned does its input end.
# Expected (journal/bugs/sign-after-interrupt.md): no signature of the truncated payload. CONTROL=1 sends SIGHUP.
import multiprocessing, resource
from harness import *

RUN_COUNT, PROCESS_COUNT = 6000, 8  # The race needs contention for the CPUs.


def interrupt_sign(binary_path, work_directory, signal_number):
    """Returns the exit status if the command signed, or else None."""
    command = subprocess.Popen([binary_path, "sign", "--committee", "eur", "--epoch", "1", "--round", "1", "--payload", "-", "a.pem"],
                               cwd=work_directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    command.stdin.write(b"x" * 70000)  # This exceeds the pipe's capacity, so the command has begun to read.
    command.stdin.flush()
    command.send_signal(signal_number)
    return command.returncode if b"headDigest" in command.communicate()[0] else None


def run_test(work_directory):
    QCMESH = f"{work_directory}/qcmesh"
    subprocess.run(["go", "build", "-C", os.environ["QCMESH_SOURCE"], "-o", QCMESH, "./cmd/qcmesh"], check=True, env={**os.environ, "CGO_ENABLED": "1"})
    signal_number = signal.SIGHUP if os.environ.get("CONTROL") else signal.SIGQUIT
    signal.signal(signal_number, lambda *_: None)  # Children then get the default action.
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    subprocess.run([QCMESH, "keygen", "--output", "a.pem"], cwd=work_directory, check=True, capture_output=True)
    with multiprocessing.get_context("fork").Pool(PROCESS_COUNT) as pool:
        exit_statuses = [status for status in pool.starmap(interrupt_sign, [(QCMESH, work_directory, signal_number)] * RUN_COUNT) if status is not None]
    if exit_statuses:
        return f"after {signal_number.name}, {len(exit_statuses)} of {RUN_COUNT} runs signed, and {exit_statuses.count(0)} of those exited 0"


run_scenario(run_test)
