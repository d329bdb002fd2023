#!/usr/bin/env python3
# Group 1 is retired and wiped. admin/ is then lost, and its backup from before the retirement runs `authority rotate --discard-address-book`. The mesh later restarts.
# Expected (OPS-28, DUR-02): the group stays retired, and group 0 starts. CONTROL=1 takes the backup after the retirement.
from rollback_support import *


def scenario(work_directory):
    mesh, backup_directory, key_arguments = Mesh(f"{work_directory}/mesh", 10), f"{work_directory}/backup", ("--recovery-key", f"{work_directory}/recovery.pem")
    mesh.start_until_ready(range(10))
    mesh.run_command("authority", "enroll", *key_arguments)
    mesh.run_command("topology", "drain", 1)
    replace_tree(f"{mesh.directory}/admin", f"{backup_directory}/admin")
    mesh.run_command("topology", "retire", 1)
    mesh.stop_nodes(range(5, 10))
    if IS_CONTROL:
        replace_tree(f"{mesh.directory}/admin", f"{backup_directory}/admin")
    run_in_directory(backup_directory, "authority", "rotate", "--discard-address-book", *key_arguments)
    mesh.stop_nodes(range(5), signal.SIGTERM)
    mesh.start_nodes(range(5))
    if not mesh.wait_until_ready(range(5), 10):
        return f"after the restart, node-0 waits for {mesh.get_status(0).get('waitingFor')}"


run_scenario(scenario)
