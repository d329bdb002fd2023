#!/usr/bin/env python3
"""The nodes have DNS names, and the first name server of a gateway's machine stops answering, so each resolution takes 5 s.
After a rolling restart the gateway must reconnect. CONTROL=1 leaves the name server running."""
from name_servers import *


def run_restart(directory):
    mesh, is_primary_silent = start_named_mesh(directory, SECOND_SERVER)
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    with open(f"{directory}/gateway.conf", "w") as file:
        file.write(BOTH_SERVERS)
    prefix = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/resolv.conf && exec "$@"', f"{directory}/gateway.conf"]
    gateway = Gateway(f"{mesh.directory}/client", f"{directory}/gateway.sock", prefix)
    answers, is_finished = [], threading.Event()

    def send_certificates():
        while not is_finished.wait(0.05):
            answers.append((time.time(), gateway.verify_certificate(sign_certificate("eur", 1, len(answers), "a", signers))))

    threading.Thread(target=send_certificates, daemon=True).start()
    if not wait_until(lambda: any(response.get("verdict") == ACCEPT for _, response in answers), 10):
        raise RuntimeError("setup: the gateway gave no acceptance")
    if not IS_CONTROL:
        is_primary_silent.set()
    for node in range(5):
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.start_until_ready([node])
    start_time = time.time()
    has_recovered = wait_until(lambda: answers[-1][0] > start_time and answers[-1][1].get("verdict") == ACCEPT, 45)
    print(f"waited {time.time() - start_time:.1f} s")
    if not has_recovered:
        return f"45 s after the rolling restart, Verify gives {describe_response(answers[-1][1])}"


run_scenario(run_restart)
