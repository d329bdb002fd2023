#!/usr/bin/env python3
"""`authority rotate --discard-address-book` is killed after it has written its address book. The rerun does not retire the
activated group without records that only the discarded book had, and new epochs are placed on it. CONTROL=1 omits the kill."""
from open.scenario_support import *


def scenario(work_directory):
    mesh, signers = start_mesh(work_directory)
    recovery_key, stolen = f"{work_directory}/recovery.pem", f"{work_directory}/stolen"
    mesh.run_command("authority", "enroll", "--recovery-key", recovery_key)
    shutil.copytree(f"{mesh.directory}/admin", f"{stolen}/admin")
    run_in_directory(stolen, "topology", "add", "--nodes", 5)
    for node in range(5, 10):
        mesh.processes[node] = subprocess.Popen([QCMESH, "node", "--directory", stolen, "--id", f"node-{node}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    run_in_directory(stolen, "topology", "activate")

    def read_address_book():
        with open(f"{mesh.directory}/admin/address-book.bin", "rb") as file:
            return file.read()

    arguments = ("authority", "rotate", "--recovery-key", recovery_key, "--discard-address-book")
    if not IS_CONTROL:
        address_book = read_address_book()
        process = subprocess.Popen([QCMESH, *arguments, "--directory", mesh.directory], stdin=subprocess.DEVNULL)
        while read_address_book() == address_book:
            if process.poll() is not None:
                raise RuntimeError("setup: the rotation ended before the kill")
        time.sleep(float(os.environ.get("DELAY_SECONDS", 0)))
        process.kill()
        process.wait()
    result = mesh.run_command(*arguments)
    print(f"last run: {result.stdout}{result.stderr}")
    state = json.loads(mesh.run_command("topology", "--json").stdout)["groups"][1]["state"]
    if state != "retired":
        mesh.register_committee("eur", 2, signers)
        round_number = next(number for number in range(1, 100)
                            if "node-5" in mesh.call_method(0, "GetRecord", {"committee": "eur", "epoch": 2, "round": number}).get("owners", []))
        verdict = mesh.decide_certificate(0, sign_certificate("eur", 2, round_number, "first", signers[:7])).get("verdict")
        return f"the discarded address book's group 1 is {state} after the rerun, and owns eur/2/{round_number}: {verdict}"


run_scenario(scenario)
