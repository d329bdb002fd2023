#!/usr/bin/env python3
# node-3 and node-4 are cut off but keep running. A gateway gets an acceptance from the other three, whose machines then return to earlier images.
# They boot, and the partition ends for node-0 first. It makes a cold start, and decides with node-3 and node-4 while node-1 and node-2 still wait.
# Expected (docs/rollbacks.md, Go clients): a majority has restarted, from three disks behind the gateway's positions, so the gateway holds.
# CONTROL=1 ends the partition for all three at once. MODE=late sends only an unrelated certificate during the partition, and the second digest after it.
# MODE=busy ends the partition for all at once, while the gateway decides other rounds. That has always passed.
# MODE=stop kills node-1 and node-2 once node-0 is ready.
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
    restart_from_machines(mesh, ROLLED_BACK, "image")
    is_blocked = mesh.is_blocked
    is_busy, calls_end = os.environ.get("MODE") == "busy", threading.Event()

    def send_certificates(first_round):
        while not calls_end.is_set():
            gateway.verify_certificate(sign_certificate("eur", 1, first_round := first_round + 1, "first", signers[:7]))

    if is_busy:
        api_state["is_blocked"] = False
        for index in range(1, 5):
            threading.Thread(target=send_certificates, args=(index * 10**6,), daemon=True).start()
        time.sleep(random.uniform(1, 3))
    if not IS_CONTROL and not is_busy:
        mesh.is_blocked = lambda source, destination: 0 not in (source, destination) and is_blocked(source, destination)
    else:
        mesh.isolate_nodes([])
    api_state["is_blocked"] = False
    require_condition(lambda: mesh.wait_until_ready(NODES if IS_CONTROL or is_busy else [0, 3, 4]), "ready nodes")
    time.sleep(2)
    calls_end.set()
    print("ready:", [mesh.get_status(node).get("ready") for node in NODES])
    if os.environ.get("MODE") == "stop":
        mesh.stop_nodes([1, 2])
    if os.environ.get("MODE") == "late":
        print("round 3:", describe_response(gateway.verify_certificate(sign_certificate("eur", 1, 3, "first", signers[:7]))))
        mesh.isolate_nodes([])
        require_condition(lambda: mesh.wait_until_ready(NODES), "all nodes")
        time.sleep(2)
    responses = [gateway.verify_certificate(sign_second_digest(signers, 2)) for _ in range(3)]
    print(describe_response(responses[-1]))
    if any(response.get("verdict") == ACCEPT for response in responses):
        return "one gateway accepted two digests for round 2, its latest acceptance, and raised no alarm"


run_scenario(run_test)
