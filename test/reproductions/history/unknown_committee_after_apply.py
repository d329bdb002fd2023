#!/usr/bin/env python3
# Replies to a gateway take 0.8 s. One call starts just before `registry apply` registers its epoch, and another after the command has exited 0.
# Expected: the later call does not end with UNKNOWN_COMMITTEE.
import json, os, queue, socket, threading, time
from harness import *
from gateway_support import start_gateway, verify_through_gateway

reply_delay_seconds = 0


def start_thread(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


def write_chunks(chunks, destination):
    try:
        while (chunk := chunks.get())[1]:
            time.sleep(max(0, chunk[0] - time.monotonic()))
            destination.sendall(chunk[1])
        destination.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def forward_bytes(source, destination, is_delayed):
    chunks, data = queue.Queue(), True
    start_thread(write_chunks, chunks, destination)
    while data:
        try:
            data = source.recv(1 << 16)
        except OSError:
            data = b""
        chunks.put((time.monotonic() + reply_delay_seconds * is_delayed, data))


def serve_connection(inbound, outbound):
    is_gateway = b"qcmesh-vote" in inbound.recv(1 << 16, socket.MSG_PEEK)  # The ALPN name in the ClientHello
    start_thread(forward_bytes, inbound, outbound, False)
    forward_bytes(outbound, inbound, is_gateway)


def serve_proxy(listener, target_port):
    while True:
        inbound, _ = listener.accept()
        try:
            outbound = socket.create_connection(("127.0.0.1", target_port))
        except OSError:
            inbound.close()
            continue
        start_thread(serve_connection, inbound, outbound)


def run_trial(work_directory):
    global reply_delay_seconds
    mesh = Mesh(f"{work_directory}/mesh")
    for node in range(5):
        path, port = f"{mesh.directory}/nodes/node-{node}/config.json", BASE_PORT + 3 * node
        with open(path) as file:
            config = json.load(file)
        config["listen"]["api"] = f"127.0.0.1:{port + PROXY_PORT_OFFSET}"
        with open(path, "w") as file:
            json.dump(config, file)
        start_thread(serve_proxy, socket.create_server(("127.0.0.1", port)), port + PROXY_PORT_OFFSET)
    mesh.start_until_ready(range(5))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    start_gateway(mesh, sign_certificate("eur", 1, 1, "first", signers))
    for epoch in range(2, 7):
        verify_through_gateway(sign_certificate("eur", 1, 1, "first", signers))
        time.sleep(0.5)
        reply_delay_seconds = 0.8
        if not os.environ.get("CONTROL"):
            start_thread(verify_through_gateway, sign_certificate("eur", epoch, 1, "early", signers))
        time.sleep(0.1)
        mesh.register_committee("eur", epoch, signers)
        response = verify_through_gateway(sign_certificate("eur", epoch, 2, "after the registration", signers))
        print(f"epoch {epoch}:", describe_response(response))
        if response.get("reason") == "REASON_UNKNOWN_COMMITTEE":
            return f"a call that started after `registry apply` exited 0 got: {response['message']}"
        reply_delay_seconds = 0
        time.sleep(2)


run_scenario(run_trial)
