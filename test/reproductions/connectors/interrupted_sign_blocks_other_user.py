#!/usr/bin/env python3
"""A sign with umask 077 gets SIGTERM while it waits for its key. Another user then cosigns. CONTROL=1 uses umask 022."""
import os, shutil, subprocess, time
from harness import *


def cosign_after_interrupt(directory):
    os.chmod(directory, 0o777)
    os.chdir(directory)
    shutil.copy(QCMESH, "qcmesh")
    for name in "ab":
        subprocess.check_output(["./qcmesh", "keygen", "--output", f"{name}.pem"])
    os.chown("b.pem", 65534, 65534)
    sign = ["./qcmesh", "sign", "--mesh", "local", "--output", "release.json"]
    subprocess.check_call([*sign, "--committee", "eur", "--epoch", "1", "--round", "1", "--message", "release", "--create-history", "--history", os.path.abspath("history-a"), "a.pem"], umask=0o022)
    cosign = [*sign, "--certificate", "release.json"]
    interrupted = subprocess.Popen([*cosign, "--create-history", "--history", os.path.abspath("history-a"), "-"], stdin=subprocess.PIPE, umask=0o022 if os.environ.get("CONTROL") else 0o077)
    time.sleep(2)
    interrupted.terminate()
    interrupted.communicate()
    result = subprocess.run([*cosign, "--create-history", "--history", os.path.abspath("history-b"), "b.pem"], user=65534, group=65534, capture_output=True, text=True)
    if result.returncode != 0:
        return result.stderr.strip()


run_scenario(cosign_after_interrupt)
