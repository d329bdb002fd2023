#!/usr/bin/env python3
# `topology replace` gets SIGTERM (or Ctrl-C) while it writes the node's directory. All other nodes run and are reachable.
# Expected: the command fails, or the nodes reject the old key and the new machine becomes ready. CONTROL=1 omits the signal. Needs strace.
from harness import *


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh", 10)
    mesh.start_until_ready(range(10))
    mesh.stop_nodes([7])
    shutil.copytree(f"{mesh.directory}/nodes/node-7", f"{work_directory}/old/nodes/node-7")
    injection = [] if os.environ.get("CONTROL") == "1" else ["strace", "-f", "-o", "/dev/null", "-e", "trace=fsync", "-e", "inject=fsync:signal=TERM:when=1", "-P", f"{mesh.directory}/admin"]
    result = subprocess.run([*injection, QCMESH, "topology", "replace", "node-7", "--host", "127.0.0.9", "--directory", mesh.directory], text=True, capture_output=True)
    print("exit status", result.returncode, result.stdout, result.stderr)
    if result.returncode != 0:
        return None
    old_endpoint = mesh.endpoints[7]
    mesh.load_endpoints()
    mesh.start_nodes([7])
    is_new_ready = mesh.wait_until_ready([7], 10)
    mesh.stop_nodes([7])
    mesh.processes[7] = subprocess.Popen([QCMESH, "node", "--directory", f"{work_directory}/old", "--id", "node-7"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    is_old_ready = mesh.wait_until_ready([old_endpoint], 10)
    if is_old_ready or not is_new_ready:
        return f"`topology replace` exited 0; the new machine is ready: {is_new_ready}; the old machine is ready with its old key: {is_old_ready}"


run_scenario(run_test)
