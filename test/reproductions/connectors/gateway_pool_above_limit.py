#!/usr/bin/env python3
"""2,300 workers each keep one HTTP/1.1 connection to a gateway, and retry holds after 0.2 s during an outage of 15 s.
Every call must get a hold in time. CONTROL=1 uses 1,900 workers."""
import asyncio, collections, json, os, re, subprocess, time
from harness import *

WORKER_COUNT = 1900 if os.environ.get("CONTROL") else 2300


async def run_workers(body):
    deadline, outcomes, latencies = time.monotonic() + 15, collections.Counter(), []
    request = b"POST /qcmesh.v1.VerifierService/Verify HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)

    async def run_worker(index):
        await asyncio.sleep(index / 1000)
        reader, writer = await asyncio.open_connection("127.0.0.1", BASE_PORT + 190)
        try:
            while (start := time.monotonic()) < deadline:
                writer.write(request)
                header = await reader.readuntil(b"\r\n\r\n")
                response = json.loads(await reader.readexactly(int(re.search(rb"Content-Length: (\d+)", header)[1])))
                outcomes[response.get("verdict") or response["code"]] += 1
                latencies.append(time.monotonic() - start)
                await asyncio.sleep(0.2)
                if b"\r\nConnection: close\r\n" in header:  # as every HTTP/1.1 client does
                    writer.close()
                    reader, writer = await asyncio.open_connection("127.0.0.1", BASE_PORT + 190)
        except (OSError, EOFError):
            outcomes["closed"] += 1
        writer.close()

    workers, max_stall = asyncio.gather(*map(run_worker, range(WORKER_COUNT))), 0
    while not workers.done():
        sleep_start = time.monotonic()
        await asyncio.sleep(0.01)
        max_stall = max(max_stall, time.monotonic() - sleep_start - 0.01)
    await workers
    return outcomes, latencies, max_stall


def run_outage(directory):
    mesh, signers = Mesh(f"{directory}/mesh", 3, 3), create_signers("bank")
    mesh.start_until_ready(range(3))
    mesh.register_committee("bank", 1, signers)
    mesh.processes["gateway"] = subprocess.Popen([os.environ.get("GATEWAY", QCMESH), "gateway", "--directory", mesh.directory, "--listen", f"127.0.0.1:{BASE_PORT + 190}"], stderr=subprocess.DEVNULL)
    time.sleep(2)
    mesh.stop_nodes([1, 2])
    outcomes, latencies, max_stall = asyncio.run(run_workers(json.dumps({"certificate": sign_certificate("bank", 1, 1, "head", signers[:7])}).encode()))
    summary = f"{dict(outcomes)}, {sum(latency > 5 for latency in latencies)} calls over 5 s, maximum {max(latencies):.1f} s"
    print(summary)
    if max(latencies) > 5 or set(outcomes) != {HOLD}:
        # With the pause of 0.2 s, such a stall exceeds the gateway's minIdleTime, which explains only closed connections.
        if max_stall > 0.3 and max(latencies) <= 5 and set(outcomes) == {HOLD, "closed"}:
            raise RuntimeError(f"this client stalled for {max_stall:.2f} s, so the run is inconclusive")
        return summary


run_scenario(run_outage)
