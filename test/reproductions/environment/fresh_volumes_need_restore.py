#!/usr/bin/env python3
"""Step 3 of docs/operations.md: each node's data/ gets its own, newly formatted volume, and the manual's script then copies the nodes' directories.
Expected: the new mesh starts, and registers a committee."""
import re
from production_support import *

SSH_MOCK = r'''ssh() { bash -c "${2//\/var\/lib\/qcmesh/$PWD/mesh}"; }
'''


def run_installation(directory):
    mesh, signers = Mesh(f"{directory}/mesh"), create_signers("bank")
    os.mkdir(f"{directory}/qcmesh-data")
    os.rename(f"{mesh.directory}/nodes", f"{directory}/qcmesh-data/nodes")
    write_file(f"{directory}/nodes.txt", "".join(f"node-{node} 127.0.0.1\n" for node in range(5)))
    try:
        for node in range(5):
            os.makedirs(mesh.get_data_directory(node))
            run_shell(f"truncate -s 1G {directory}/volume-{node} && mkfs.ext4 -q {directory}/volume-{node} && mount -o loop {directory}/volume-{node} {mesh.get_data_directory(node)}")
        script = re.search(r"^3\. Mount.*?```sh\n(.*?)```", read_file(os.environ["QCMESH_SOURCE"] + "/docs/operations.md"), re.DOTALL | re.MULTILINE)[1]
        subprocess.run(["bash", "-c", SSH_MOCK + script], cwd=directory, check=True)
        mesh.start_nodes(range(5))
        if not mesh.wait_until_ready(range(5), 15):
            return f"a new mesh waits for {mesh.get_status(0)['waitingFor']}"
        mesh.register_committee("eur", 1, signers)
    finally:
        subprocess.run(["umount", "--lazy", *map(mesh.get_data_directory, range(5))])


run_scenario(run_installation)
