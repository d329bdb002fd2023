#!/usr/bin/env python3
"""2,300 workers each keep one HTTP/1.1 connection to a gateway, and retry holds after 0.2 s during an outage of 15 s.
Every call must get a hold in time. CONTROL=1 uses 1,900 workers."""
import asyncio, collections, gc, json, os, re, socket, struct, subprocess, time
from harness import *

WORKER_COUNT = 1900 if os.environ.get("CONTROL") else 2300
gc.disable()  # A full collection of the workers' objects pauses all of them for over 0.2 s.
# The gateway may replace a used connection after 0.5 s of idleness. The kernel's clock has ticks of up to 10 ms.
MIN_IDLE_MS = 490


def get_idle_ms(writer):
    """Returns tcpi_last_data_recv, which includes any time in which this process did not run."""
    return struct.unpack_from("I", writer.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 56), 52)[0]


async def run_workers(body):
    deadline, outcomes, latencies = time.monotonic() + 15, collections.Counter(), []
    request = b"POST /qcmesh.v1.VerifierService/Verify HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)

    async def run_worker(index):
        await asyncio.sleep(index / 1000)
        reader, writer = await asyncio.open_connection("127.0.0.1", BASE_PORT + 190)
        is_used = False
        try:
            while (start := time.monotonic()) < deadline:
                writer.write(request)
                is_replaceable = is_used and get_idle_ms(writer) >= MIN_IDLE_MS
                try:
                    header = await reader.readuntil(b"\r\n\r\n")
                except (OSError, EOFError):
                    if not is_replaceable:
                        raise
                    writer.close()
                    reader, writer = await asyncio.open_connection("127.0.0.1", BASE_PORT + 190)
                    writer.write(request)
                    header = await reader.readuntil(b"\r\n\r\n")
                response = json.loads(await reader.readexactly(int(re.search(rb"Content-Length: (\d+)", header)[1])))
                outcomes[response.get("verdict") or response["code"]] += 1
                latencies.append(time.monotonic() - start)
                await asyncio.sleep(0.2)
                is_used = b"\r\nConnection: close\r\n" not in header
                if not is_used:  # as every HTTP/1.1 client does
                    writer.close()
                    reader, writer = await asyncio.open_connection("127.0.0.1", BASE_PORT + 190)
        except (OSError, EOFError):
            outcomes["closed"] += 1
        writer.close()

    await asyncio.gather(*map(run_worker, range(WORKER_COUNT)))
    return outcomes, latencies


def run_outage(directory):
    mesh, signers = Mesh(f"{directory}/mesh", 3, 3), create_signers("bank")
    mesh.start_until_ready(range(3))
    mesh.register_committee("bank", 1, signers)
    mesh.processes["gateway"] = subprocess.Popen([os.environ.get("GATEWAY", QCMESH), "gateway", "--directory", mesh.directory, "--trust-local-users", "--listen", f"127.0.0.1:{BASE_PORT + 190}"], stderr=subprocess.DEVNULL)
    time.sleep(2)
    mesh.stop_nodes([1, 2])
    outcomes, latencies = asyncio.run(run_workers(json.dumps({"certificate": sign_certificate("bank", 1, 1, "head", signers[:7])}).encode()))
    summary = f"{dict(outcomes)}, {sum(latency > 5 for latency in latencies)} calls over 5 s, maximum {max(latencies):.1f} s"
    print(summary)
    if max(latencies) > 5 or set(outcomes) != {HOLD}:
        return summary


run_scenario(run_outage)
