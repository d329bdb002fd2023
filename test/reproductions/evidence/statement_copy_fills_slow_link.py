#!/usr/bin/env python3
# The owners have saved COUNT certificates for pruned keys. node-4's peer links are limited to KBIT kbit/s, and node-4 restarts on an empty disk, and then on its own.
# Expected (docs/architecture.md, Recovery; VER-23): a slow link does not fill with duplicates, so node-4 recovers within 30 s, and goes on deciding.
# CONTROL=1 omits the restarts.
from open.scenario_support import *
from concurrent.futures import ThreadPoolExecutor

RATE_KBIT, CERTIFICATE_COUNT = int(os.environ.get("KBIT", 2000)), int(os.environ.get("COUNT", 1500))
DURATION_SECONDS = int(os.environ.get("DURATION", 60))


class SlowLinkMesh(Mesh):
    """node-4's peer links share RATE_KBIT in each direction once is_limited is set."""
    is_limited, inbound_bytes, free_at, lock = False, 0, [0, 0], threading.Lock()

    def copy_bytes(self, link, source, destination):
        is_inbound = (link[1] == 4) == (source is link[2])
        with contextlib.suppress(OSError):
            source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(4096):
                if self.is_limited and 4 in link[:2]:
                    with self.lock:
                        end = self.free_at[is_inbound] = max(self.free_at[is_inbound], time.monotonic() - 0.01) + len(data) / (125 * RATE_KBIT)
                        self.inbound_bytes += is_inbound * len(data)
                    time.sleep(max(0, end - time.monotonic()))
                destination.sendall(data)
        self.shut_down_sockets(link[2:])


def run_test(work_directory):
    mesh, signers = SlowLinkMesh(f"{work_directory}/mesh", use_proxy=True), create_signers("eur")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    pruned_range = {"committee": "eur", "epoch": 1, "throughRound": 10**6}
    mesh.apply_registry([build_epoch_line("eur", 2, signers), {"seal": pruned_range}, {"prune": pruned_range}])
    wait_for_registry(mesh, NODES)
    start = time.monotonic()

    def submit_certificate(index):
        time.sleep(max(0, start + index / 100 - time.monotonic()))
        mesh.require_verdict(index % 4, sign_certificate("eur", 1, index + 1, "first", signers), REFUSE)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(submit_certificate, range(CERTIFICATE_COUNT)))
    time.sleep(3)
    mesh.is_limited = True
    for is_emptied in [] if IS_CONTROL else [True, False]:  # A node that has all statements copies none.
        mesh.stop_nodes([4], signal.SIGTERM)
        if is_emptied:
            mesh.replace_data(4, None)
        start, first_bytes = time.monotonic(), mesh.inbound_bytes
        mesh.start_nodes([4])
        is_ready = mesh.wait_until_ready([4])
        print(f"is_emptied={is_emptied}: {time.monotonic() - start:.1f} s, {(mesh.inbound_bytes - first_bytes) // 1000} kB")
        if not is_ready:
            return f"node-4 has not recovered in 30 s: {mesh.describe_nodes([4])}"
    start, first_bytes, hold_count = time.monotonic(), mesh.inbound_bytes, 0
    for index in range(DURATION_SECONDS // 3):
        time.sleep(max(0, start + 3 * index - time.monotonic()))
        call_start = time.monotonic()
        response = mesh.verify_certificate(4, sign_certificate("eur", 2, index + 1, "first", signers))
        hold_count += response.get("verdict") != ACCEPT
        print(f"{call_start - start:.0f} s: {response.get('reason')} in {time.monotonic() - call_start:.2f} s, {(mesh.inbound_bytes - first_bytes) // 1000} kB")
    if hold_count > DURATION_SECONDS // 6:
        return f"node-4 is ready, but held {hold_count} of {DURATION_SECONDS // 3} calls in {DURATION_SECONDS} s on an idle mesh"


run_scenario(run_test)
