#!/usr/bin/env python3
# A restore is killed after its seal is stored. The mesh is ready, so nobody repeats it, and epoch 2 goes into use. Later all machines
# return to images. With clients blocked, the operator runs `restore`, and `restore --all` if that tells them to.
# Expected: the plain run fails, so epoch 2 is sealed and accepts no second digest. CONTROL=1 lets the first restore finish.
from storage.anchor_support import *


def check_second_digest(work_directory):
    mesh, nodes, signers = Mesh(f"{work_directory}/mesh"), range(5), create_signers("eur")
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers)
    # A full pipe blocks the command's last output, so that the kill always lands between the seal and the exit.
    reader, writer = os.pipe()
    if os.environ.get("CONTROL") != "1":
        os.write(writer, bytes(65536))
    command = subprocess.Popen([QCMESH, "restore", "--all", "--directory", mesh.directory], stdout=writer, stderr=subprocess.DEVNULL)
    if not wait_until(lambda: mesh.verify_certificate(0, sign_certificate("eur", 1, 1, "A", signers)).get("reason") == "REASON_SEALED", 30):
        raise RuntimeError("setup: the first restore has sealed nothing")
    wait_until(lambda: command.poll() is not None, 60 if os.environ.get("CONTROL") == "1" else 2)
    command.kill()
    command.wait()
    mesh.register_committee("eur", 2, signers)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    shutil.copytree(f"{mesh.directory}/nodes", f"{work_directory}/images")
    mesh.start_until_ready(nodes)
    mesh.require_verdict(0, sign_certificate("eur", 2, 1, "A", signers[:7]), ACCEPT)

    mesh.stop_nodes(nodes)
    shutil.rmtree(f"{mesh.directory}/nodes")
    shutil.copytree(f"{work_directory}/images", f"{mesh.directory}/nodes")
    mesh.start_nodes(nodes)
    wait_after_rollback(mesh, nodes)
    result = mesh.run_command("restore", must_succeed=False)
    print("restore: exit status", result.returncode, result.stdout, result.stderr)
    if result.returncode != 0:
        mesh.run_command("restore", "--all")
    response = mesh.decide_certificate(0, sign_certificate("eur", 2, 1, "B", signers[4:]))
    print("second digest:", describe_response(response))
    return "restore exited with status 0, and two digests were accepted for one key" if response.get("verdict") == ACCEPT else None


run_rollback_variants(check_second_digest)
