#!/usr/bin/env python3
# A gateway listens on a loopback port, and the user "nobody" calls it. Needs root.
# Expected: a user without the gateway's key gets no verdict. CONTROL=1 uses a Unix socket.
from scenario_support import *

NOBODY_ID = 65534


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    os.chmod(work_directory, 0o711)
    address, socket_path = f"127.0.0.1:{BASE_PORT + 90}", f"{work_directory}/gateway.sock"
    mesh.processes["gateway"] = subprocess.Popen([QCMESH, "gateway", "--listen", f"unix:{socket_path}" if IS_CONTROL else address, "--directory", mesh.directory])

    def is_accepted(user_id):
        request = json.dumps({"certificate": sign_certificate("eur", 1, 1, "first", signers)})
        return ACCEPT in subprocess.run(["curl", "--silent", "--noproxy", "*", *(["--unix-socket", socket_path] if IS_CONTROL else []), "--json", request,
                                         f"http://{address}/qcmesh.v1.VerifierService/Verify"], user=user_id, group=user_id, extra_groups=[], text=True, capture_output=True).stdout

    require_condition(lambda: is_accepted(0), "the gateway")
    if is_accepted(NOBODY_ID):
        return "another local user acted with the gateway's identity"


run_scenario(run_test)
