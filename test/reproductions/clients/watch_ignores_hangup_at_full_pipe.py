#!/usr/bin/env python3
"""A watch is blocked in a write to a full pipe, and gets SIGHUP three times, 2 s apart.
Expected: it ends, as it does with SIGTERM (CONTROL=1)."""
import fcntl
from open.scenario_support import *

def scenario(work):
    mesh, signers = start_mesh(work)
    quarantine_signers(mesh, signers)
    reader, writer = os.pipe()
    os.write(writer, b"\n" * fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ))
    watch = subprocess.Popen(["env", "--default-signal=HUP", QCMESH, "evidence", "watch", "--directory", mesh.directory], stdout=writer)
    try:
        time.sleep(3)
        for _ in range(3):
            watch.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGHUP)
            time.sleep(2)
        if not wait_until(lambda: watch.poll() is not None, 6):
            return "the watch still runs 12 s after the first of three signals"
        print("exit status", watch.returncode)
    finally:
        watch.kill(); watch.wait()

run_scenario(scenario)
