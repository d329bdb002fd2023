#!/usr/bin/env python3
"""Asks a local `qcmesh gateway` for a verdict, and prints what a payment service must do.

It needs only the standard library of Python 3.9.
"""

import base64
import hashlib
import http.client
import json
import random
import socket
import sys
import time

COMMITTEE = "example"
VERIFY_PATH = "/qcmesh.v1.VerifierService/Verify"
TIMEOUT_SECONDS = 30
ATTEMPT_TIMEOUT_SECONDS = 2.5  # the gateway answers within 2 s
RETRY_DELAY_MS = 100


class RejectedError(Exception):
    """The request must not be repeated: it is malformed, or the identity is revoked."""


class Gateway(http.client.HTTPConnection):
    """A persistent connection to a gateway's Unix socket. Use one per thread."""

    def __init__(self, socket_path):
        super().__init__("localhost")
        self.socket_path = socket_path

    def connect(self):
        self.sock = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM)
        self.sock.settimeout(ATTEMPT_TIMEOUT_SECONDS)
        self.sock.connect(self.socket_path)

    def post_certificate(self, certificate, include_receipt=False):
        """Makes one attempt. An unknown outcome is returned as a hold."""
        try:
            request_body = json.dumps({"certificate": certificate, "includeReceipt": include_receipt}).encode()
            self.request("POST", VERIFY_PATH, request_body, {"Content-Type": "application/json"})
            response = self.getresponse()
            body = response.read()
        except (OSError, http.client.HTTPException) as error:
            self.close()  # the next request reconnects
            return build_hold(f"{self.socket_path}: {error}")
        if response.status == 200:
            return json.loads(body)
        message = f"HTTP status {response.status}: {body.decode(errors='replace')}"
        if response.status < 500:
            raise RejectedError(message)
        return build_hold(message)

    def verify_certificate(self, certificate, timeout_seconds=TIMEOUT_SECONDS, include_receipt=False):
        """Returns an acceptance, a refusal or, after timeout_seconds, the last hold."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            result = self.post_certificate(certificate, include_receipt)
            if result["verdict"] != "VERDICT_HOLD" or time.monotonic() > deadline:
                return result
            time.sleep(result["retryAfterMs"] / 1000 * random.uniform(1, 2))


def build_hold(message):
    return {"verdict": "VERDICT_HOLD", "message": message, "retryAfterMs": RETRY_DELAY_MS}


def read_certificate(path):
    with open(path, "rb") as file:
        document = json.load(file)
    certificate = document.get("certificate", document) if isinstance(document, dict) else None
    if not isinstance(certificate, dict):
        raise ValueError("expected a certificate as a JSON object")
    return certificate


def check_certificate(certificate, committee, payload):
    """The mesh sees only a digest, so the service must tie the certificate to its release."""
    if certificate.get("committee") != committee:
        raise ValueError(f"committee is {certificate.get('committee')!r}, expected {committee!r}")
    expected_digest = base64.b64encode(hashlib.sha256(payload).digest()).decode()
    if certificate.get("headDigest") != expected_digest:
        raise ValueError(f"headDigest is {certificate.get('headDigest')!r}, expected {expected_digest!r} for this release")


def choose_action(result):
    if result["verdict"] == "VERDICT_ACCEPT":
        return "pay"
    if result["verdict"] != "VERDICT_REFUSE":
        return "retry"
    return "reconcile" if result["possiblyAcceptedDigests"] or result["historyIncomplete"] else "do not pay"


def main():
    if len(sys.argv) != 4:
        sys.exit("usage: verify.py SOCKET_PATH RELEASE CERTIFICATE_FILE")
    socket_path, release, certificate_path = sys.argv[1:]
    try:
        certificate = read_certificate(certificate_path)
        check_certificate(certificate, COMMITTEE, release.encode())
        result = Gateway(socket_path).verify_certificate(certificate)
    except (OSError, ValueError, RejectedError) as error:
        sys.exit(f"{certificate_path}: {error}")
    action = choose_action(result)
    print(f"{action}: {result['message']}")
    sys.exit(0 if action == "pay" else 1)


if __name__ == "__main__":
    main()
