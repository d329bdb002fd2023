#!/usr/bin/env python3
"""Trigger: a certificate file has a field "publicKeys", as a line of an export has, and names two head digests: in a repeated
field, or at the top level and in "certificate". The checks of examples/python/verify.py read the unapproved digest.
Expected: `verify` and `sign --certificate` exit 2 for such a file, as they do without "publicKeys". CONTROL=1 omits that field.
"""
from support import *

sys.path.insert(0, os.path.join(os.environ["QCMESH_SOURCE"], "examples", "python"))
from verify import check_certificate, read_certificate


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh", 6, 6)
    mesh.start_until_ready(range(6))
    signers = create_signers("bank")
    mesh.register_committee("eur", 1, signers)
    approved = sign_certificate("eur", 1, 1, "approved release", signers)
    unapproved = {**approved, "headDigest": encode_base64(hashlib.sha256(b"unapproved release").digest())}
    mesh.require_verdict(0, approved, ACCEPT)
    mesh.require_verdict(0, unapproved, REFUSE)
    mesh.run_command("keygen", "--output", f"{work_directory}/key.pem")

    fields = approved if IS_CONTROL else {**approved, "publicKeys": []}
    contents = {
        "a repeated headDigest": json.dumps(fields)[:-1] + f', "headDigest": "{unapproved["headDigest"]}"}}',
        "a nested certificate": json.dumps({"certificate": unapproved, **fields}),
    }
    failures, path = [], f"{work_directory}/certificate.json"
    for name, content in contents.items():
        with open(path, "w") as file:
            file.write(content)
        check_certificate(read_certificate(path), "eur", b"unapproved release")  # The service's own check passes.
        verified = mesh.run_command("verify", path, must_succeed=False)
        signed = mesh.run_command("sign", "--certificate", path, "--create-history", "--history", f"{work_directory}/history", f"{work_directory}/key.pem", must_succeed=False)
        print(f"{name}: verify exits {verified.returncode}: {(verified.stdout or verified.stderr).splitlines()[0]}")
        print(f"{name}: sign exits {signed.returncode}: {signed.stderr.splitlines()[-1]}")
        if (verified.returncode, signed.returncode) != (2, 2):
            failures.append(f"with {name}, verify exits {verified.returncode} and sign exits {signed.returncode}, expected 2 and 2")
    return "; ".join(failures)


run_scenario(run_test)
