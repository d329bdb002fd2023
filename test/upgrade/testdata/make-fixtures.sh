#!/usr/bin/env bash
# Writes mesh.tar.gz, pruned-epoch.tar.gz and revoked-node.tar.gz beside this script.
#
#   make-fixtures.sh QCMESH [BASE_PORT]
#
# QCMESH must be built from commit bbf142f: the archives stand for data that this
# release left on users' disks, so never make them again with a later build.
# Their private keys protect nothing.
set -euo pipefail

executable=$(realpath "$1")
base_port=${2:-7000}
output_directory=$(dirname "$(realpath "$0")")
work_directory=$(mktemp -d)
declare -A process_ids
trap 'kill -KILL "${process_ids[@]}" 2>/dev/null || true; rm -rf "$work_directory"' EXIT
cd "$work_directory"

run_qcmesh() { "$executable" --directory mesh "$@"; }

start_nodes() {
  for index in "$@"; do
    "$executable" --directory mesh node --id "node-$index" 2>>nodes.log &
    process_ids[$index]=$!
  done
  until run_qcmesh status 2>/dev/null | grep -q '10 of 10 ready'; do sleep 0.2; done
}

kill_nodes() {
  for index in "$@"; do kill -KILL "${process_ids[$index]}"; done
  for index in "$@"; do
    wait "${process_ids[$index]}" 2>/dev/null || true
    unset "process_ids[$index]"
  done
}

# Members 0 to 3 sign the certificate "first", and members 3 to 6 sign "conflict".
sign_round() {
  local sign=(sign --committee "$1" --epoch 1 --round "$2")
  run_qcmesh "${sign[@]}" --message first --output "certificates/$1-$2-first.json" "keys/$1"-{0..3}.pem
  run_qcmesh "${sign[@]}" --message conflict --output "certificates/$1-$2-conflict.json" "keys/$1"-{3..6}.pem
}

accept_rounds() {
  for round in $(seq "$2" "$3"); do
    sign_round "$1" "$round"
    run_qcmesh verify "certificates/$1-$round-first.json"
  done
}

write_archive() {
  tar --create --sort=name --owner=0 --group=0 --numeric-owner mesh identities certificates keys registry.jsonl |
    gzip -9 --no-name >"$output_directory/$1"
}

mkdir certificates keys identities
run_qcmesh init --nodes 10 --base-port "$base_port"
start_nodes {0..9}
for committee in eur usd gbp; do
  for member in {0..6}; do
    run_qcmesh keygen --output "keys/$committee-$member.pem" --id "$committee/$member"
  done
  members=$(printf "\"$committee/%d\"," {0..6})
  echo "{\"committee\": {\"name\": \"$committee\", \"epoch\": 1, \"threshold\": 4, \"members\": [${members%,}]}}"
done >registry.jsonl
run_qcmesh registry apply registry.jsonl

# eur: rounds 0 to 9 are pruned, 10 to 19 sealed, and 20 to 49 open.
accept_rounds eur 0 29
run_qcmesh registry apply - <<'END'
{"seal": {"committee": "eur", "epoch": 1, "throughRound": 19}}
{"prune": {"committee": "eur", "epoch": 1, "throughRound": 9}}
END

# usd: usd/3 equivocates in round 0, and is quarantined. Round 1 is never sent.
accept_rounds usd 0 0
run_qcmesh verify certificates/usd-0-conflict.json || [[ $? == 4 ]]
sign_round usd 1

# gbp: gbp/0 and gbp/1 get a common parent after registration. Round 0 is never sent.
run_qcmesh registry apply - <<'END'
{"lineage": {"id": "gbp/image"}}
{"lineage": {"id": "gbp/0", "parents": ["gbp/image"]}}
{"lineage": {"id": "gbp/1", "parents": ["gbp/image"]}}
END
sign_round gbp 0

run_qcmesh identity issue bank/valid --output identities/valid
run_qcmesh identity issue bank/revoked --output identities/revoked
run_qcmesh identity revoke bank/revoked

kill_nodes 6
run_qcmesh topology replace node-6 --host 127.0.0.2
start_nodes 6

# The certificates last almost as long as the CA's 20 years.
run_qcmesh identity renew --validity 170000h mesh/admin mesh/client mesh/nodes/* identities/*

# These acceptances are the last writes before SIGKILL.
accept_rounds eur 30 49
kill_nodes {0..9}
write_archive mesh.tar.gz
cp --archive mesh mesh-copy

# gbp is pruned entirely. The new parent of gbp/2 then has a barrier that affects
# nothing else, and the seal's marker names the barrier after that one.
start_nodes {0..9}
for line in '{"seal": {"committee": "gbp", "epoch": 1}}' '{"prune": {"committee": "gbp", "epoch": 1}}' \
  '{"lineage": {"id": "gbp/2", "parents": ["gbp/image"]}}' '{"seal": {"committee": "usd", "epoch": 1, "throughRound": 0}}'; do
  run_qcmesh registry apply - <<<"$line"
done
sleep 3 # The stores write the prune to their manifests in the background.
kill_nodes {0..9}
write_archive pruned-epoch.tar.gz
rm --recursive mesh
mv mesh-copy mesh

start_nodes {0..9}
run_qcmesh identity revoke node-8 --force --timeout 3s || [[ $? == 2 ]] # node-8 cannot confirm it.
kill_nodes {0..9}
write_archive revoked-node.tar.gz
