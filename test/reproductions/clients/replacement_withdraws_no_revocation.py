#!/usr/bin/env python3
# node-4 is cut off from its peers, and has an address book from another copy of admin/ that revokes node-1. A gateway learns that from it. node-4 is then replaced.
# Expected (docs/guarantees.md): the replacement withdraws the false revocation in a lookup, and the gateway uses node-1 again. CONTROL=1 omits the false book.
from open.scenario_support import *
from history.gateway_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, use_proxy=True)
    copy, rounds = f"{work_directory}/copy", iter(range(1, 10000))
    is_accepted = lambda: verify_through_gateway(sign_certificate("eur", 1, next(rounds), "first", signers[:7])).get("verdict") == ACCEPT
    replace_tree(f"{mesh.directory}/admin", f"{copy}/admin")
    mesh.stop_nodes(NODES)
    for _ in range(2):
        run_in_directory(copy, "topology", "replace", "node-1", "--without-quorum")
    mesh.start_until_ready(NODES)
    start_gateway(mesh, sign_certificate("eur", 1, next(rounds), "first", signers[:7]))
    time.sleep(3)  # The gateway's first GetTopology has ended.
    mesh.isolate_nodes([4])
    if not IS_CONTROL:
        context = mesh.load_tls_context(f"{mesh.directory}/admin")
        print(mesh.call_method(4, "InstallAddressBook", {"signedAddressBook": encode_base64(open(f"{copy}/admin/address-book.bin", "rb").read())}, tls_context=context, service="AdminService"))
    for _ in range(40):
        is_accepted()
        time.sleep(0.1)
    mesh.stop_nodes([4])
    mesh.run_command("topology", "replace", "node-4")
    mesh.isolate_nodes([])
    mesh.start_until_ready([4])
    print([(mesh.get_status(node)["addressBookVersion"], mesh.get_status(node)["keyRevocations"]) for node in (0, 4)])
    for _ in range(40):
        is_accepted()
        time.sleep(0.1)
    mesh.stop_nodes([2, 3])
    accept_first_digest(mesh, signers, 20000)
    if not wait_until(is_accepted, 20):
        return "the gateway holds although node-0, node-1 and the new node-4 decide"


run_scenario(run_test)
