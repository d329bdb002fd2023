"""Sends each certificate of a file through the example's client, and prints its latency in nanoseconds.

Usage: latency.py SOCKET_PATH CERTIFICATE_FILE INTERVAL_SECONDS, with examples/python in PYTHONPATH.
"""

import json
import sys
import time

from verify import Gateway

socket_path, certificate_path, interval_seconds = sys.argv[1:]
with open(certificate_path, encoding="utf-8") as file:
    certificates = [json.loads(line) for line in file]
gateway, latencies = Gateway(socket_path), []
for certificate in certificates:
    time.sleep(float(interval_seconds))
    start = time.perf_counter_ns()
    result = gateway.verify_certificate(certificate)
    latencies.append(time.perf_counter_ns() - start)
    if result["verdict"] != "VERDICT_ACCEPT":
        sys.exit(f"result is {result}, expected an acceptance")
json.dump(latencies, sys.stdout)
