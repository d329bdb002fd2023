#!/usr/bin/env python3
"""SIGINT or SIGTERM makes `topology add` fail after it has forgotten its pending addition, so the documented rerun adds further groups.
CONTROL=1 sends SIGKILL at the same point. SIGNAL=TERM selects SIGTERM."""
from open.scenario_support import *


def scenario(work_directory):
    mesh, _ = start_mesh(work_directory)
    arguments = ("topology", "add", "--nodes", "10")
    process = subprocess.Popen([QCMESH, *arguments, "--directory", mesh.directory], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    while not os.path.exists(f"{mesh.directory}/admin/pending-addition.json"):
        if process.poll() is not None:
            raise RuntimeError("setup: the command ended before the signal")
    process.send_signal(signal.SIGKILL if IS_CONTROL else signal.Signals["SIG" + os.environ.get("SIGNAL", "INT")])
    output = process.communicate()[0]
    if process.returncode == 0:
        return None  # The command finished, so an operator does not repeat it.
    print(f"first run: exit status {process.returncode}: {output}")
    print(mesh.run_command(*arguments).stdout)
    group_count = len(json.loads(mesh.run_command("topology", "--json").stdout)["groups"])
    if group_count != 3:
        return f"the interrupted command and its rerun left {group_count} groups, expected 3"


run_scenario(scenario)
