#!/usr/bin/env python3
# Group 0 loses its disks. `restore` is killed after its seal. Its rerun is killed once it has written its order to the journal. It then runs a third time.
# Expected: exit status 0, with the sealed committees (docs/operations.md: "After a kill, run the same command again"). CONTROL=1 omits the second kill.
from open.scenario_support import *


def start_restore(mesh, stdout=subprocess.DEVNULL):
    return subprocess.Popen([QCMESH, "restore", "--directory", mesh.directory], stdin=subprocess.DEVNULL, stdout=stdout, stderr=subprocess.PIPE, text=True)


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes(NODES)
    for node in NODES:
        mesh.replace_data(node, None)
    mesh.start_nodes(NODES)
    require_condition(lambda: all(mesh.get_status(node).get("needsRestore") for node in NODES), "needsRestore")
    reader, writer = os.pipe()  # A full pipe blocks the report, so the kill is between the seal and the report.
    os.write(writer, bytes(65536))
    command = start_restore(mesh, writer)
    require_condition(lambda: all(mesh.get_status(node).get("ready") for node in NODES), "the seal")
    command.kill()
    command.wait()
    if not IS_CONTROL:
        list_orders = lambda: [name for name in os.listdir(f"{mesh.directory}/admin/journal") if name.endswith(".order") and name[0].isdigit()]
        order_count, command = len(list_orders()), start_restore(mesh, writer)
        deadline = time.monotonic() + 5
        while len(list_orders()) == order_count and time.monotonic() < deadline:
            pass
        command.kill()
        print("second run:", command.communicate()[1])
    for _ in range(3):
        time.sleep(1)
        result = mesh.run_command("restore", must_succeed=False)
        print(result.returncode, result.stderr, result.stdout)
        if result.returncode == 0 and "eur" in result.stdout:
            return None
    return f"every further run exits {result.returncode} and names no committee: {result.stderr.strip()[:90]}"


run_scenario(run_test)
