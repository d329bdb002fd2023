#!/usr/bin/env python3
"""The nodes have DNS names, and the first of two name servers stops answering, so each resolution takes 5 s.
A restarted node must become ready again. CONTROL=1 leaves the name server running."""
from name_servers import *


def run_restart(directory):
    mesh, is_primary_silent = start_named_mesh(directory, BOTH_SERVERS)
    if not IS_CONTROL:
        is_primary_silent.set()
    start_time = time.time()
    print(socket.gethostbyname("v4.mesh.test"), f"resolved in {time.time() - start_time:.1f} s")
    mesh.endpoints[4] = "127.0.0.15:" + mesh.endpoints[4].split(":")[1]
    mesh.tls_context.check_hostname = False
    mesh.stop_nodes([4], signal.SIGTERM)
    mesh.start_nodes([4])
    if not mesh.wait_until_ready([4], 60):
        with open(f"{mesh.directory}/node-4.log") as log:
            print(log.readlines()[-1])
        waiting_for = mesh.get_status(4).get("waitingFor")
        is_primary_silent.clear()
        print("ready once the first name server answers:", mesh.wait_until_ready([4], 20))
        return f"60 s after its restart, node-4 waits for {waiting_for}"


run_scenario(run_restart)
