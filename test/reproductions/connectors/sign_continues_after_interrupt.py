#!/usr/bin/env python3
# An approver runs `sign --payload <(EXPORT_COMMAND) --output FILE`, and presses Ctrl-C when half of the release has been exported.
# CONTROL=1 sends no SIGINT.
# Expected (OPS-12, OPS-02): no certificate, or one for the whole release.
import hashlib, json, os, signal, subprocess, time
from harness import *


def run_test(directory):
    subprocess.run([QCMESH, "keygen", "--output", "a.pem"], cwd=directory, check=True, capture_output=True)
    reset_signal = lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)
    exporter = subprocess.Popen(["sh", "-c", "printf 'pay 100'; sleep 2; printf '000 EUR'"], stdout=subprocess.PIPE, process_group=0, preexec_fn=reset_signal)
    descriptor = exporter.stdout.fileno()
    command = subprocess.Popen([QCMESH, "sign", "--committee", "eur", "--epoch", "1", "--round", "1", "--payload", f"/dev/fd/{descriptor}",
                                "--payload-size", "14", "--create-history", "--history", f"{directory}/history", "--output", "release.json", "a.pem"], cwd=directory, pass_fds=[descriptor], process_group=exporter.pid, preexec_fn=reset_signal)
    time.sleep(1)
    if not os.environ.get("CONTROL"):
        os.killpg(exporter.pid, signal.SIGINT)
    exporter.wait(), command.wait()
    if not os.path.exists(f"{directory}/release.json"):
        return None
    with open(f"{directory}/release.json") as file:
        actual_digest = json.load(file)["headDigest"]
    if actual_digest == encode_base64(hashlib.sha256(b"pay 100").digest()):
        return f"after SIGINT, sign exited {command.returncode} and wrote a signature of 'pay 100'; the release is 'pay 100000 EUR'"


run_scenario(run_test)
