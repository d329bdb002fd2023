#!/usr/bin/env python3
# Group 1 is added and accepts a release. While no node runs, an older backup of admin/ adds a group on other hosts and replaces one of its nodes.
# On the running mesh, that backup runs `topology activate`, as the warning says. Expected: the command fails before it changes group 1.
# CONTROL=1 omits the backup's replacement, so that both books have one version.
from open.scenario_support import *


def run_test(work_directory):
    (mesh, signers), nodes, backup_directory = start_mesh(work_directory), range(10), f"{work_directory}/backup"
    replace_tree(f"{mesh.directory}/admin", f"{backup_directory}/admin")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_until_ready(range(5, 10))
    mesh.run_command("topology", "activate")
    mesh.apply_registry([build_epoch_line("eur", 2, signers)])
    round_number = mesh.find_round("eur", 2, 1)
    accept_first_digest(mesh, signers, round_number, 2)
    time.sleep(1)
    mesh.stop_nodes(nodes, signal.SIGTERM)

    with open(f"{work_directory}/hosts", "w") as file:
        file.write("".join(f"127.0.1.{index + 1} site-{index}\n" for index in range(5)))
    print(run_in_directory(backup_directory, "topology", "add", "--nodes", 5, "--without-quorum", "--hosts", f"{work_directory}/hosts").stderr)
    if not IS_CONTROL:
        run_in_directory(backup_directory, "topology", "replace", "node-9", "--without-quorum")
    mesh.start_until_ready(nodes)
    result = subprocess.run([QCMESH, "topology", "activate", "--timeout", "3s", "--directory", backup_directory], text=True, capture_output=True)
    print("exit status", result.returncode, result.stderr)
    time.sleep(5)
    response = mesh.decide_certificate(0, sign_certificate("eur", 2, round_number, "first", signers[:7]))
    print("exit statuses:", mesh.get_exit_statuses(), "re-check:", describe_response(response))
    if response.get("verdict") != ACCEPT:
        result = mesh.run_command("topology", "activate", "--timeout", "3s", must_succeed=False)
        print("current admin/:", result.returncode, result.stderr)
        return "an outdated admin/ replaced the addresses of group 1, which has records"


run_scenario(run_test)
