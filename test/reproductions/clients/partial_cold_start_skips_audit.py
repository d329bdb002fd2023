#!/usr/bin/env python3
# node-3 and node-4 are cut off but keep running. A gateway gets an acceptance from the other three, whose machines then return to earlier images.
# They boot, and the partition ends for node-0 first, and then for all.
# Expected: those three hold, and the gateway accepts no second digest, also after `restore --all`.
from clients.gateway_rollback_support import *

ROLLED_BACK, ISOLATED = [0, 1, 2], [3, 4]


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", use_proxy=True), create_signers("eur")
    # Each isolated node's API port also gets a proxy, so that the partition includes the gateway.
    api_state, api_sockets = {"is_blocked": False}, []

    def serve_api(listener, port):
        while True:
            try:
                inbound, _ = listener.accept()
            except OSError:
                return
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
        mesh.listeners[port] = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=serve_api, args=(mesh.listeners[port], port + PROXY_PORT_OFFSET), daemon=True).start()
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    wait_for_registry(mesh, NODES)
    gateway = Gateway(f"{mesh.directory}/client", f"{work_directory}/gateway.sock")
    accept_round = lambda round_number: require_acceptance(gateway, sign_certificate("eur", 1, round_number, "first", signers[:7]))
    accept_round(1)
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
    accept_round(2)
    accept_round(1)
    restart_from_machines(mesh, ROLLED_BACK, "image")
    is_blocked, second = mesh.is_blocked, sign_second_digest(signers, 2)
    mesh.is_blocked = lambda source, destination: 0 not in (source, destination) and is_blocked(source, destination)
    api_state["is_blocked"] = False
    if mesh.wait_until_ready([0], 4):
        return "node-0 has recovered from two active owners and rolled-back disks"
    if (response := gateway.verify_certificate(second)).get("verdict") != HOLD:
        return f"during the partition, the second digest gets {describe_response(response)}"
    mesh.isolate_nodes([])
    return check_gateway_hold(mesh, ROLLED_BACK, gateway, [second]) or check_gateway_restore(mesh, gateway, [second], signers)


run_with_both_anchor_settings(run_test)
