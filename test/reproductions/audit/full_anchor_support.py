"""Runs a mesh of six nodes whose anchor directories are on small volumes."""
import contextlib, errno, os, subprocess
from harness import *


def fill_anchor_volumes(mesh, nodes):
    for node in nodes:
        with open(f"{os.path.dirname(mesh.get_anchor_directory(node))}/filler", "wb", buffering=0) as file:
            try:
                while True:
                    file.write(bytes(4096))
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise


@contextlib.contextmanager
def start_mesh(work_directory):
    mesh, mount_points = Mesh(f"{work_directory}/mesh", 6, 6), []
    try:
        for node in range(6):
            os.mkdir(mount_point := f"{work_directory}/anchor-volume-{node}")
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m", "tmpfs", mount_point], check=True)
            mount_points.append(mount_point)
            edit_config(f"{mesh.directory}/nodes/node-{node}/config.json", lambda config: config.update(anchorDirectory=mount_point))
        mesh.start_until_ready(range(6))
        mesh.register_committee("eur", 1, signers := create_signers("bank"))
        mesh.require_verdict(0, sign_certificate("eur", 1, 1, "release 1", signers), ACCEPT)
        yield mesh, signers
    finally:
        mesh.close_mesh()
        for mount_point in mount_points:
            subprocess.run(["umount", mount_point])
