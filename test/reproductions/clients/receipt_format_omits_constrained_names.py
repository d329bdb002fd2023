#!/usr/bin/env python3
"""Under a name-constrained external CA, a genuine receipt must be valid by the rules of docs/receipts.md, which receipt/testdata/check.mjs implements.
CONTROL=1 omits the constraint."""
from client_support import *

SCRIPT = """set -e
openssl req -x509 -newkey rsa:2048 -nodes -keyout company.key -out company.crt -subj /CN=Company -days 999 -addext keyUsage=critical,keyCertSign $CONSTRAINT
"$QCMESH" ca add --certificate company.crt
"$QCMESH" identity request
for request in qcmesh-data/{admin,client,nodes/*}/request.pem; do
  openssl x509 -req -in $request -CA company.crt -CAkey company.key -copy_extensions copy -days 365 -out signed.crt
  "$QCMESH" identity install signed.crt ${request%/*}
done
"$QCMESH" ca retire --force
"""


def run_check(directory):
    mesh = Mesh(f"{directory}/qcmesh-data")
    constraint = "" if IS_CONTROL else "-addext nameConstraints=critical,permitted;IP:127.0.0.0/255.0.0.0"
    subprocess.run(["bash", "-c", SCRIPT], cwd=directory, env={**os.environ, "CONSTRAINT": constraint}, check=True, capture_output=True)
    mesh.tls_context = mesh.load_tls_context(f"{mesh.directory}/client")
    mesh.start_until_ready(range(5))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    receipt_path, ca_path = f"{directory}/receipt.json", f"{mesh.directory}/client/ca.pem"
    mesh.run_command("verify", "-", "--receipt", receipt_path, input_text=json.dumps(sign_certificate("eur", 1, 1, "a", signers)))
    mesh.run_command("receipt", "verify", receipt_path, "--ca", ca_path)
    output = subprocess.check_output(["node", os.environ["QCMESH_SOURCE"] + "/receipt/testdata/check.mjs", ca_path, receipt_path], text=True)
    if not output.startswith("valid"):
        return f"`receipt verify` exits 0, but the documented rules give: {output.strip()}"


run_scenario(run_check)
