"""A group of six whose data and anchor directories are on volumes that a script provides, and a load that records its acceptances."""
import itertools
from reports.volume import Volume
from storage.anchor_support import *

OWNERS = range(6)


def create_mesh_on_volumes(work_directory, anchor_volume, data_volume=None):
    mesh, signers = Mesh(f"{work_directory}/mesh", 6, 6), create_signers("eur")
    set_anchor_directory(mesh, OWNERS, anchor_volume.mount_point)
    for node in OWNERS if data_volume else []:
        os.symlink(shutil.move(mesh.get_data_directory(node), f"{data_volume.mount_point}/node-{node}"), mesh.get_data_directory(node))
    mesh.start_until_ready(OWNERS)
    mesh.register_committee("eur", 1, signers)
    return mesh, signers


class Load:
    """Sends a certificate for each round once, while it is entered."""

    def __init__(self, mesh, signers):
        self.mesh, self.signers, self.rounds, self.accepted_rounds = mesh, signers, itertools.count(1), []

    def __enter__(self):
        self.is_stopped = threading.Event()
        self.threads = [threading.Thread(target=self.send_certificates, args=(node,), daemon=True) for node in OWNERS[::2]]
        for thread in self.threads:
            thread.start()
        self.wait_for_acceptances(20)
        return self

    def __exit__(self, *_):
        self.is_stopped.set()
        for thread in self.threads:
            thread.join()

    def send_certificates(self, node):
        while not self.is_stopped.is_set():
            round_number = next(self.rounds)
            if self.mesh.verify_certificate(node, sign_certificate("eur", 1, round_number, "first", self.signers[:7])).get("verdict") == ACCEPT:
                self.accepted_rounds.append(round_number)
            else:
                time.sleep(0.02)

    def wait_for_acceptances(self, count):
        expected_count = len(self.accepted_rounds) + count
        if not wait_until(lambda: len(self.accepted_rounds) >= expected_count, 60):
            raise RuntimeError(f"the group has not accepted {count} certificates within 60 s: {self.mesh.describe_nodes(OWNERS)}")

    def check_acceptances(self):
        """Returns a violation unless all owners are ready with no command, none was ever stale, and the group has every acceptance."""
        if not self.mesh.wait_until_ready(OWNERS):
            return f"the owners are not ready: {self.mesh.describe_nodes(OWNERS)}"
        if lines := [line for node in OWNERS for line in read_log_lines(self.mesh, node, "the disk is stale") + read_log_lines(self.mesh, node, "was corrupt")]:
            return f"an intact disk was distrusted: {lines[0]}"
        digest, lost_rounds = encode_base64(hashlib.sha256(b"first").digest()), []
        for round_number in self.accepted_rounds:
            record = self.mesh.call_method(1, "GetRecord", {"committee": "eur", "epoch": 1, "round": round_number}, 10)
            if "code" in record:
                raise RuntimeError(f"GetRecord of round {round_number}: {record}")
            if digest not in record["possiblyAcceptedDigests"]:
                lost_rounds.append(round_number)
        print(f"checked {len(self.accepted_rounds)} acceptances")
        if lost_rounds:
            return f"{len(lost_rounds)} of {len(self.accepted_rounds)} acceptances are lost, such as round {lost_rounds[0]}"


def cut_power(mesh, volumes):
    """The nodes outlive their file systems, so an acknowledgement that precedes its sync reaches the load."""
    for volume in random.sample(volumes, len(volumes)):
        volume.cut_power()
        time.sleep(random.choice([0, 0.05]))
    mesh.stop_nodes(OWNERS)
    for volume in volumes:
        volume.unmount_image()
        volume.mount_image()


def create_volume(stack, work_directory, name, file_system="ext4"):
    """Returns a Volume that stack unmounts."""
    volume = Volume(f"{work_directory}/{name}.img", f"{work_directory}/{name}", file_system)
    stack.callback(volume.unmount_image)
    return volume
