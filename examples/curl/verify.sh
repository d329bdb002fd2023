#!/bin/sh
# Sends a certificate to one verifier and prints the JSON response. A refusal and
# a hold are successful calls too: act on "verdict", never on the exit status.
set -eu
usage='usage: verify.sh CLIENT_DIRECTORY ENDPOINT CERTIFICATE_FILE'
client_directory=${1:?$usage} endpoint=${2:?$usage}
certificate=$(cat "${3:?$usage}")

curl --silent --show-error --fail-with-body --max-time 10 --noproxy '*' \
  --cacert "$client_directory/ca.pem" --cert "$client_directory/cert.pem" --key "$client_directory/key.pem" \
  --header 'Content-Type: application/json' --data-binary "{\"certificate\": $certificate}" \
  --write-out '\n' "https://$endpoint/qcmesh.v1.VerifierService/Verify"
