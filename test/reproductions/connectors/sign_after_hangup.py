#!/usr/bin/env python3
"""`EXPORT | qcmesh sign --payload - > FILE` loses its terminal (SIGHUP to the process group) when half of the release has been exported.
Expected: no signature of the truncated release. CONTROL=1 sends SIGINT, for which this was fixed. SIGNAL_NAME=SIGQUIT is Ctrl-backslash."""
import fcntl, termios
from harness import *

RUN_COUNT = 2000

def scenario(work):
    signal_number = signal.SIGINT if os.environ.get("CONTROL") else getattr(signal, os.environ.get("SIGNAL_NAME", "SIGHUP"))
    signal.signal(signal_number, lambda *_: None)  # so that children get the default action
    subprocess.run([QCMESH, "keygen", "--output", "a.pem"], cwd=work, check=True, capture_output=True)
    exit_statuses = []
    for _ in range(RUN_COUNT):
        exporter = subprocess.Popen(["sh", "-c", "printf 'pay 100'; echo >&2; exec sleep 60"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, process_group=0, cwd=work)
        exporter.stderr.readline()
        command = subprocess.Popen([QCMESH, "sign", "--committee", "eur", "--epoch", "1", "--round", "1", "--payload", "-", "a.pem"],
                                   cwd=work, stdin=exporter.stdout, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, process_group=exporter.pid)
        wait_until(lambda: fcntl.ioctl(exporter.stdout, termios.FIONREAD, bytes(4)) == bytes(4), 10)
        os.killpg(exporter.pid, signal_number)
        if encode_base64(hashlib.sha256(b"pay 100").digest()).encode() in command.communicate()[0]:
            exit_statuses.append(command.returncode)
        exporter.communicate()
    if exit_statuses:
        return f"after {signal_number.name}, {len(exit_statuses)} of {RUN_COUNT} runs signed the truncated release, and {exit_statuses.count(0)} of those exited 0"

run_scenario(scenario)
