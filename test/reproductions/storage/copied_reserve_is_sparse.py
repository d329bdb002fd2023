#!/usr/bin/env python3
# The data directory of node-4 moves to another volume with `cp -a --sparse=always` (or `rsync -S`), which stores RESERVE as a sparse file. That volume then fills. Needs root.
# Expected: node-4 starts and reports its status, as in storage/start_on_full_disk.py. CONTROL=1 omits RESERVE from the copy.
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    mesh.stop_nodes([4], signal.SIGTERM)
    volume, original = mesh.get_data_directory(4), f"{work_directory}/original"
    os.rename(volume, original)
    os.mkdir(volume)
    if IS_CONTROL:
        os.remove(f"{original}/RESERVE")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", volume], check=True)
    try:
        subprocess.run(["cp", "-a", "--sparse=always", f"{original}/.", volume], check=True)
        mesh.start_until_ready([4])
        time.sleep(5)
        reserve = os.stat(f"{volume}/RESERVE")
        print(f"RESERVE has {reserve.st_size} bytes, of which {reserve.st_blocks * 512} are allocated")
        mesh.stop_nodes([4], signal.SIGTERM)
        fill_volume(volume)
        mesh.start_nodes([4])
        if not wait_until(lambda: "ready" in mesh.get_status(4), 15):
            return "node-4 has no status 15 s after its start on a full volume"
    finally:
        mesh.close_mesh()
        subprocess.run(["umount", "--lazy", volume])


run_scenario(run_test)
