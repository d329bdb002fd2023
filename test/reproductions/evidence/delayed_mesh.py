"""A mesh with a configurable latency between its nodes."""
import queue
from harness import *


class DelayedMesh(Mesh):
    """Delays each direction of every peer link by delay_seconds, without limiting its throughput."""
    delay_seconds = 0

    def find_source_node(self, inbound):
        return -1

    def copy_bytes(self, link, source, destination):
        chunks = queue.SimpleQueue()

        def send_chunks():
            try:
                while chunk := chunks.get():
                    time.sleep(max(0, chunk[0] - time.monotonic()))
                    destination.sendall(chunk[1])
            except OSError:
                pass
            self.shut_down_sockets(link[2:])

        sender = threading.Thread(target=send_chunks, daemon=True)
        sender.start()
        try:
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                chunks.put((time.monotonic() + self.delay_seconds, data))
        except OSError:
            pass
        chunks.put(None)
        sender.join()
