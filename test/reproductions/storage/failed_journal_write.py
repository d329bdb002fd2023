#!/usr/bin/env python3
# Under load, the device fails every write to the journals of all six nodes, and then works again. The machines later lose their page caches. Needs root and /dev/fuse.
# Expected: no certificate that is sent during the fault is accepted, and the group returns with no command and with every acceptance.
from storage.faulty_volume import FaultyVolume
from storage.journal_support import *


def run_test(work_directory):
    with contextlib.ExitStack() as stack:
        volume = stack.enter_context(FaultyVolume(f"{work_directory}/anchors.img", f"{work_directory}/anchors", os.environ.get("FILE_SYSTEM", "ext4")))
        mesh, signers = create_mesh_on_volumes(work_directory, volume)
        stack.callback(mesh.close_mesh)
        journals = [stack.enter_context(open(get_journal_path(mesh, node), "rb")) for node in OWNERS]  # Their names change.
        load = Load(mesh, signers)
        for attempt in range(3):
            with load:
                failure_counts = [len(read_log_lines(mesh, node, "storage failed")) for node in OWNERS]
                volume.fail_writes(journals)
                first_round = next(load.rounds)
                require_condition(lambda: sum(len(read_log_lines(mesh, node, "storage failed")) > failure_counts[node] for node in OWNERS) > 2, "failed writes")
                time.sleep(2)
                if max(load.accepted_rounds) > first_round:
                    return f"attempt {attempt}: a certificate was accepted while no journal could be written"
                volume.fail_writes([])
                load.wait_for_acceptances(50)
        mesh.stop_nodes(OWNERS)
        for journal in journals:
            journal.close()
        volume.remount_volume()
        mesh.start_nodes(OWNERS)
        return load.check_acceptances()


run_scenario(run_test)
