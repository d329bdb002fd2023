#!/usr/bin/env python3
# Runs `evidence watch --resume-file F >> proofs.log` on an ext4 volume, cuts that volume's power 2 s after a proof, and starts the watch again.
# Expected: proofs.log has every proof at least once. CONTROL=1 only kills the watch. Needs root for the loop mount.
import os, subprocess, time
from harness import *
from volume import Volume


def read_text(path):
    with open(path, errors="replace") as file:
        return file.read()


def scenario(work_directory):
    mesh, signers, watches = Mesh(f"{work_directory}/mesh"), create_signers("bank"), []
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, signers)
    volume = Volume(f"{work_directory}/image", f"{work_directory}/volume", os.environ.get("FILE_SYSTEM", "ext4"))
    output_path, resume_path = f"{volume.mount_point}/proofs.log", f"{volume.mount_point}/resume.json"

    def start_watch():
        with open(output_path, "a") as output:
            watches.append(subprocess.Popen([QCMESH, "evidence", "watch", "--directory", mesh.directory, "--resume-file", resume_path], stdout=output))

    def create_proof(index):
        for text in "AB":
            mesh.require_verdict(0, sign_certificate("eur", 1, index, text, [signers[index]]), REFUSE)
        if not wait_until(lambda: signers[index].public_key in read_text(output_path), 15):
            raise RuntimeError(f"setup: the watch did not print the proof against {signers[index].id}")

    try:
        start_watch()
        create_proof(0)
        time.sleep(float(os.environ.get("DELAY_SECONDS", 2)))
        if not os.environ.get("CONTROL"):
            volume.cut_power()
        watches[0].kill()
        watches[0].wait()
        volume.unmount_image()
        volume.mount_image()
        print(f"after the restart: proofs.log has {os.path.getsize(output_path)} bytes; resume file: {read_text(resume_path).split()}")
        start_watch()
        create_proof(1)
        print(read_text(output_path), end="")
        if signers[0].public_key not in read_text(output_path):
            return f"the resumed watch skipped the proof against {signers[0].id}, which is not in its output file"
    finally:
        for watch in watches:
            watch.kill()
            watch.wait()
        volume.unmount_image()


run_scenario(scenario)
