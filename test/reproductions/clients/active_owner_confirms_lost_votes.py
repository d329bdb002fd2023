#!/usr/bin/env python3
# node-3 and node-4 are cut off but keep running. A gateway gets an acceptance from the other three, and re-checks an older one.
# Those three machines return to images from between the two acceptances, and the partition ends.
# Expected (docs/rollbacks.md, Go clients): the group has started from three disks behind the gateway's positions, so the gateway holds.
# CONTROL=1 restarts node-3 and node-4 too, with their disks unchanged. CONTROL=2 stops those two before the last call.
from clients.client_support import Gateway
from open.scenario_support import *

ROLLED_BACK, ISOLATED = [0, 1, 2], [3, 4]


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", use_proxy=True), create_signers("eur")
    # Each isolated node's API port also gets a proxy, so that the partition includes the gateway.
    api_state, api_sockets = {"is_blocked": False}, []

    def serve_api(listener, port):
        while True:
            inbound, _ = listener.accept()
            try:
                if api_state["is_blocked"]:
                    raise OSError
                outbound = socket.create_connection(("127.0.0.1", port))
            except OSError:
                inbound.close()
                continue
            api_sockets.extend([inbound, outbound])
            for source, destination in ((inbound, outbound), (outbound, inbound)):
                threading.Thread(target=mesh.copy_bytes, args=((0, 0, inbound, outbound), source, destination), daemon=True).start()

    for node in ISOLATED:
        port = int(mesh.endpoints[node].split(":")[1])
        edit_config(f"{mesh.directory}/nodes/node-{node}/config.json", lambda config: config["listen"].update(api=f"127.0.0.1:{port + PROXY_PORT_OFFSET}"))
        threading.Thread(target=serve_api, args=(socket.create_server(("127.0.0.1", port)), port + PROXY_PORT_OFFSET), daemon=True).start()
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    wait_for_registry(mesh, NODES)
    gateway = Gateway(f"{mesh.directory}/client", f"{work_directory}/gateway.sock")

    def require_acceptance(round_number):
        certificate = sign_certificate("eur", 1, round_number, "first", signers[:7])
        require_condition(lambda: gateway.verify_certificate(certificate).get("verdict") == ACCEPT, f"round {round_number}")

    require_acceptance(1)
    time.sleep(1)
    mesh.isolate_nodes(ISOLATED)
    api_state["is_blocked"] = True
    mesh.shut_down_sockets(api_sockets)
    for node in ROLLED_BACK:
        mesh.processes[node].send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    save_machines(mesh, ROLLED_BACK, "image")
    for node in ROLLED_BACK:
        mesh.processes[node].send_signal(signal.SIGCONT)
    require_acceptance(2)
    require_acceptance(1)
    time.sleep(1)
    restart_from_machines(mesh, ROLLED_BACK, "image")
    if os.environ.get("CONTROL") == "1":
        mesh.stop_nodes(ISOLATED)
        mesh.start_nodes(ISOLATED)
    mesh.isolate_nodes([])
    api_state["is_blocked"] = False
    require_condition(lambda: mesh.wait_until_ready(NODES), "ready nodes")
    time.sleep(float(os.environ.get("DELAY_SECONDS", 5)))
    # Without this, the race between the votes chooses the deciding owners, and about four runs in five fail.
    mesh.stop_nodes(ISOLATED if os.environ.get("CONTROL") == "2" else [0])
    responses = [gateway.verify_certificate(sign_second_digest(signers, 2)) for _ in range(3)]
    print(describe_response(responses[-1]))
    if any(response.get("verdict") == ACCEPT for response in responses):
        return "one gateway accepted two digests for round 2, and raised no alarm"


run_scenario(run_test)
