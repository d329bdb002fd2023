#!/usr/bin/env python3
# All six nodes are killed just after an acceptance, and one sector of each journal becomes unreadable: a copy of the header, or of a commit with that acceptance.
# Expected (docs/storage.md): nothing is lost, and the group starts with no command. Needs root and /dev/fuse. CONTROL=1 zeroes the sectors instead.
from storage.faulty_volume import SECTOR_SIZE, FaultyVolume
from storage.journal_support import *


def run_test(work_directory):
    with contextlib.ExitStack() as stack:
        volume = stack.enter_context(FaultyVolume(f"{work_directory}/anchors.img", f"{work_directory}/anchors", os.environ.get("FILE_SYSTEM", "ext4")))
        mesh, signers = create_mesh_on_volumes(work_directory, volume)
        stack.callback(mesh.close_mesh)
        load = Load(mesh, signers)
        for round_number, (is_header, copy_index) in enumerate(itertools.product((True, False), (0, 1)), 1):
            certificate = sign_certificate("eur", 1, round_number, "first", signers[:7])
            for node in OWNERS:
                mesh.require_verdict(node, certificate, ACCEPT)
            load.accepted_rounds.append(round_number)
            mesh.stop_nodes(OWNERS)
            volume.repair_sectors()
            for node in OWNERS:
                with open(path := get_journal_path(mesh, node), "r+b") as file:
                    content, signature = file.read(), base64.b64decode(certificate["signatures"][0]["signature"])
                    signature = signature[:32] if signature[:32] in content else signature[32:]  # A checksum may interrupt one half.
                    offset = copy_index * SECTOR_SIZE if is_header else (content.index, content.rindex)[copy_index](signature)
                    if IS_CONTROL:
                        os.pwrite(file.fileno(), bytes(SECTOR_SIZE), offset - offset % SECTOR_SIZE)
                if not IS_CONTROL:
                    volume.add_bad_sector(path, offset)
            volume.remount_volume()
            mesh.start_nodes(OWNERS)
            if violation := load.check_acceptances():
                return f"with copy {copy_index} of {'the header' if is_header else 'the commit'} unreadable, {violation}"


run_scenario(run_test)
