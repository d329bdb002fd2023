#!/usr/bin/env python3
"""SIGTERM or SIGINT during the registry read of `authority rotate --discard-address-book --yes` makes it keep a group without records that only the
discarded address book has. The rerun takes that group for its own. CONTROL=1 sends SIGKILL instead."""
from open.scenario_support import *
DELAY_STEP_SECONDS = 0.0005


def scenario(work_directory):
    mesh, _ = start_mesh(work_directory)
    recovery_key, stolen = f"{work_directory}/recovery.pem", f"{work_directory}/stolen"
    mesh.run_command("authority", "enroll", "--recovery-key", recovery_key)
    shutil.copytree(f"{mesh.directory}/admin", f"{stolen}/admin")
    run_in_directory(stolen, "topology", "add", "--nodes", 5)
    run_in_directory(stolen, "identity", "revoke", "node-4", "--force")

    def read_address_book():
        with open(f"{mesh.directory}/admin/address-book.bin", "rb") as file:
            return file.read()

    arguments = ("authority", "rotate", "--recovery-key", recovery_key, "--discard-address-book", "--yes")
    address_book, delay_seconds = read_address_book(), 0.005
    while read_address_book() == address_book:  # Each attempt gets its signal later, until one has written the new address book.
        process = subprocess.Popen([QCMESH, *arguments, "--directory", mesh.directory], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        time.sleep(delay_seconds := delay_seconds + DELAY_STEP_SECONDS)
        process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
        output = process.communicate()[0]
        if delay_seconds > 0.5:
            raise RuntimeError(f"setup: no attempt wrote an address book: {output}")
    print(f"signal after {delay_seconds:.4f} s, exit status {process.returncode}: {output}")
    mesh.run_command(*arguments)
    groups = json.loads(mesh.run_command("topology", "--json").stdout)["groups"]
    if len(groups) != 1:
        return f"the rotation kept the discarded address book's group 1, which never had a record, as {groups[1]['state']!r}"


run_scenario(scenario)
