#!/usr/bin/env python3
# Moves each node's data/ to a new FILE_SYSTEM volume with mv, one stopped node at a time, each ready again before the next. After a further acceptance, all five lose power.
# Expected: the group starts without `restore`, and every acceptance keeps its mark. CONTROL=1 runs `sync` after each mv. Needs root.
import glob, os, signal, subprocess, time
from harness import *
from volume import Volume

FILE_SYSTEM, CHECKED_ROUNDS = os.environ.get("FILE_SYSTEM", "ext4"), range(50)


def scenario(work_directory):
    mesh, signers, volumes = Mesh(f"{work_directory}/mesh"), create_signers("bank"), []

    def list_file_sizes(node):
        return [(path.rsplit(".", 1)[1], os.path.getsize(path)) for path in sorted(glob.glob(f"{mesh.get_data_directory(node)}/*.*"))]

    try:
        mesh.start_until_ready(range(5))
        mesh.register_committee("eur", 1, signers)
        for round_number in CHECKED_ROUNDS:
            mesh.require_verdict(0, sign_certificate("eur", 1, round_number, "A", signers[:7]), ACCEPT)
        for _ in range(8):  # Until every store has a second segment.
            if any(len(glob.glob(f"{mesh.get_data_directory(node)}/*.log")) < 2 for node in range(5)):
                mesh.run_command("load", "--yes", "--rate", 5000, "--duration", "6s", "--committees", 20, "--signers", 220, "--conflict-rate", 0, must_succeed=False)

        start = time.monotonic()
        for node in range(5):
            directory = mesh.get_data_directory(node)
            mesh.stop_nodes([node], signal.SIGTERM)
            os.rename(directory, f"{directory}.old")
            volumes.append(Volume(f"{work_directory}/image-{node}", directory, FILE_SYSTEM, 2048))
            subprocess.run(["mv", *glob.glob(f"{directory}.old/*"), directory], check=True)
            if os.environ.get("CONTROL"):
                subprocess.run(["sync", "--file-system", directory], check=True)
            mesh.start_until_ready([node])
        mesh.require_verdict(0, sign_certificate("eur", 1, 1000, "A", signers[:7]), ACCEPT)
        time.sleep(5)
        print(f"power loss {time.monotonic() - start:.0f} s after the first move; node-0 has {list_file_sizes(0)}")
        for volume in volumes:
            volume.cut_power()
        mesh.stop_nodes(range(5))
        for volume in volumes:
            volume.unmount_image()
            volume.mount_image()
        print(f"after the power loss, node-0 has {list_file_sizes(0)}")

        mesh.start_nodes(range(5))
        violations = []
        if not mesh.wait_until_ready(range(5), 20):
            violations.append(f"node-0 waits for {mesh.get_status(0).get('waitingFor', '')[:16]}")
            print("`restore` exits", mesh.run_command("restore", must_succeed=False).returncode)
        records = [mesh.call_method(0, "GetRecord", {"committee": "eur", "epoch": 1, "round": number}) for number in CHECKED_ROUNDS]
        if lost_count := sum(not record.get("marks") for record in records):
            violations.append(f"{lost_count} of {len(records)} checked acceptances have no mark (error codes: {set(record.get('code') for record in records)})")
        return "; ".join(violations)
    finally:
        mesh.close_mesh()
        for volume in volumes:
            volume.unmount_image()


run_scenario(scenario)
