#!/usr/bin/env bash
# Writes a release's archives to the new directory RELEASE beside this script.
#
#   make-fixtures.sh RELEASE QCMESH [BASE_PORT]
#
# QCMESH must be built from commit RELEASE: the archives stand for data that this
# release left on users' disks, so never make them again with a later build.
# Their private keys protect nothing. The script needs curl and strace.
#
#   mesh               Ten nodes after SIGKILL.
#   pruned-epoch       The same, with a whole epoch pruned.
#   revoked-node       The same, with node-8 revoked.
#
# Releases after bbf142f also get these:
#
#   clean-stop         The same, after SIGTERM.
#   interrupted-prune  The same, after SIGKILL during a prune.
#   large-store        Only a884166, which introduced its index format. One node after SIGKILL, with an index and a snapshot of several parts.
#
# 3cdeeb1f gets only this:
#
#   journaled-commits  Six nodes after SIGKILL, with acceptances that only their journals have.
set -euo pipefail

release=$1
executable=$(realpath "$2")
base_port=${3:-7000}
output_directory=$(dirname "$(realpath "$0")")/$release
mkdir "$output_directory"
work_directory=$(mktemp -d)
declare -A process_ids
trap 'kill -KILL "${process_ids[@]}" 2>/dev/null || true; rm -rf "$work_directory"' EXIT
cd "$work_directory"
export QCMESH_SIGNING_HISTORY=$work_directory/signing-history

is_first_release() { [[ $release == bbf142f ]]; }

run_qcmesh() { "$executable" --directory mesh "$@"; }

apply_updates() {
  case $release in
  bbf142f | a884166) run_qcmesh registry apply "$@" ;;
  *) run_qcmesh registry apply --yes "$@" ;;
  esac
}

start_nodes() {
  for index in "$@"; do
    "$executable" --directory mesh node --id "node-$index" 2>>nodes.log &
    process_ids[$index]=$!
  done
  local count=${#process_ids[@]}
  until run_qcmesh status 2>/dev/null | grep -q " $count of $count ready"; do sleep 0.2; done
}

wait_for_exit() {
  for index in "$@"; do
    wait "${process_ids[$index]}" 2>/dev/null || true
    unset "process_ids[$index]"
  done
}

kill_nodes() {
  for index in "$@"; do kill -KILL "${process_ids[$index]}" 2>/dev/null || true; done # A revoked node may have exited.
  wait_for_exit "$@"
}

# Writes the keys of committee $1, which has $2 members, and prints its registry lines.
create_committee() {
  local members=
  for ((member = 0; member < $2; member++)); do
    run_qcmesh keygen --output "keys/$1-$member.pem" --id "$1/$member"
    members+="\"$1/$member\","
  done
  echo "{\"committee\": {\"name\": \"$1\", \"epoch\": 1, \"threshold\": $(($2 / 2 + 1)), \"members\": [${members%,}]}}"
}

# Members 0 to 3 sign the certificate "first", and members 3 to 6 sign "conflict".
sign_round() {
  local sign=(sign --committee "$1" --epoch 1 --round "$2")
  run_qcmesh "${sign[@]}" --message first --output "certificates/$1-$2-first.json" "keys/$1"-{0..3}.pem
  # A second history permits the conflict; earlier releases do not have --allow-equivocation.
  QCMESH_SIGNING_HISTORY=$work_directory/conflict-history run_qcmesh "${sign[@]}" --message conflict --output "certificates/$1-$2-conflict.json" "keys/$1"-{3..6}.pem
}

accept_rounds() {
  for round in $(seq "$2" "$3"); do
    sign_round "$1" "$round"
    run_qcmesh verify "certificates/$1-$round-first.json"
  done
}

# Member $4 adds its signature, so that each store replaces the records of the rounds.
overwrite_rounds() {
  for round in $(seq "$2" "$3"); do
    run_qcmesh sign --certificate "certificates/$1-$round-first.json" "keys/$1-$4.pem" | run_qcmesh verify -
  done
}

write_archive() {
  tar --create --sort=name --owner=0 --group=0 --numeric-owner mesh identities certificates keys receipts registry.jsonl |
    gzip -9 --no-name >"$output_directory/$1.tar.gz"
}

# Starts the nodes from the state of the archive "mesh".
start_from_copy() {
  rm --recursive mesh
  cp --archive mesh-copy mesh
  start_nodes {0..9}
}

# Group 2 stores rounds of chf, which is then pruned entirely, so that the group can be retired.
add_and_retire_group() {
  run_qcmesh topology add --nodes 5
  start_nodes {10..14}
  run_qcmesh topology activate
  create_committee chf 7 | apply_updates -
  accept_rounds chf 0 5
  run_qcmesh topology drain 2
  apply_updates - <<'END'
{"seal": {"committee": "chf", "epoch": 1}}
{"prune": {"committee": "chf", "epoch": 1}}
END
  run_qcmesh topology retire 2
  wait_for_exit {10..14}
}

# Kills a node once its manifest, of format 3, has the field "prune pending" set.
kill_during_prune() {
  until (($(od --address-radix=n --format=u8 --skip-bytes=56 --read-bytes=8 "mesh/nodes/node-$1/data/MANIFEST"))); do sleep 0.05; done
  kill -KILL "${process_ids[$1]}"
}

# Like accept_rounds for jpy, whose only member signs, but over one connection.
accept_in_bulk() {
  mkdir bulk
  seq "$1" "$2" | xargs --max-procs=8 -I ROUND "$executable" sign --committee jpy --epoch 1 --round ROUND --message first --output bulk/ROUND keys/jpy-0.pem
  sed --in-place --separate '1s/^/{"certificate":/; $s/$/}/' bulk/*
  local paths
  mapfile -t paths < <(printf '%s\n' bulk/* | sort --version-sort)
  for path in "${paths[@]}"; do
    printf '%s\n' next "url https://127.0.0.1:$base_port/qcmesh.v1.VerifierService/Verify" "json @$path" \
      "cacert mesh/client/ca.pem" "cert mesh/client/cert.pem" "key mesh/client/key.pem"
  done | tail --lines=+2 | curl --silent --show-error --config - >responses.json
  [[ $(grep --only-matching VERDICT_ACCEPT responses.json | wc --lines) == "${#paths[@]}" ]]
  rm --recursive bulk
}

mkdir certificates keys identities receipts

if [[ $release == 3cdeeb1f ]]; then
  run_qcmesh init --nodes 6 --base-port "$base_port"
  run_qcmesh identity renew --validity 170000h mesh/admin mesh/client mesh/nodes/node-?
  start_nodes {0..5}
  create_committee eur 7 >registry.jsonl
  apply_updates registry.jsonl
  accept_rounds eur 0 19
  kill_nodes {0..5}
  rm mesh/nodes/*/data/RESERVE
  write_archive journaled-commits
  exit
fi

run_qcmesh init --nodes 10 --base-port "$base_port"
start_nodes {0..9}
for committee in eur usd gbp; do create_committee "$committee" 7; done >registry.jsonl
apply_updates registry.jsonl

# eur: rounds 0 to 9 are pruned, 10 to 19 sealed, and 20 to 49 open.
accept_rounds eur 0 29
apply_updates - <<'END'
{"seal": {"committee": "eur", "epoch": 1, "throughRound": 19}}
{"prune": {"committee": "eur", "epoch": 1, "throughRound": 9}}
END

# usd: usd/3 equivocates in round 0, and is quarantined. Round 1 is never sent.
accept_rounds usd 0 0
run_qcmesh verify certificates/usd-0-conflict.json || [[ $? == 4 ]]
sign_round usd 1

# The registry log and the journal get updates that were signed by each of two authority keys.
if ! is_first_release; then
  run_qcmesh authority enroll --recovery-key keys/recovery.pem
  run_qcmesh authority rotate --recovery-key keys/recovery.pem
  add_and_retire_group
fi

# gbp: gbp/0 and gbp/1 get a common parent after registration. Round 0 is never sent.
apply_updates - <<'END'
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
run_qcmesh identity renew --validity 170000h mesh/admin mesh/client mesh/nodes/node-? identities/*

if ! is_first_release; then
  # The restart makes the nodes sign the receipt with their renewed identities.
  kill_nodes {0..9}
  start_nodes {0..9}
  run_qcmesh verify certificates/eur-20-first.json --receipt receipts/eur-20.json
  overwrite_rounds eur 20 29 4 # An index run already lists these records.
fi

# These acceptances are the last writes before SIGKILL.
accept_rounds eur 30 49
kill_nodes {0..9}
write_archive mesh
cp --archive mesh mesh-copy

# gbp is pruned entirely. The new parent of gbp/2 then has a barrier that affects
# nothing else, and the seal's marker names the barrier after that one.
start_nodes {0..9}
for line in '{"seal": {"committee": "gbp", "epoch": 1}}' '{"prune": {"committee": "gbp", "epoch": 1}}' \
  '{"lineage": {"id": "gbp/2", "parents": ["gbp/image"]}}' '{"seal": {"committee": "usd", "epoch": 1, "throughRound": 0}}'; do
  apply_updates - <<<"$line"
done
sleep 3 # The stores write the prune to their manifests in the background.
kill_nodes {0..9}
write_archive pruned-epoch

start_from_copy
run_qcmesh identity revoke node-8 --force --timeout 3s || [[ $? == 2 ]] # node-8 cannot confirm it.
kill_nodes {0..9}
write_archive revoked-node

if is_first_release; then exit; fi

start_from_copy
kill -TERM "${process_ids[@]}"
wait_for_exit {0..9}
write_archive clean-stop

# A prune first writes a second index run. The delay after each replacement of a manifest
# leaves the time to kill the node before it merges the two.
start_from_copy
create_committee sek 7 | apply_updates -
accept_rounds sek 0 5
apply_updates - <<<'{"seal": {"committee": "sek", "epoch": 1, "throughRound": 4}}'
sleep 3 # Any prune that the start resumed must finish first.
for index in {0..9}; do
  strace --follow-forks --output=/dev/null --trace=/^rename --inject=/^rename:delay_exit=1s --attach="${process_ids[$index]}" &
  kill_during_prune "$index" &
done
sleep 1 # strace attaches.
apply_updates - <<<'{"prune": {"committee": "sek", "epoch": 1, "throughRound": 4}}'
wait_for_exit {0..9}
write_archive interrupted-prune

if [[ $release != a884166 ]]; then exit; fi

# One node has no peer that could hide a lost record, and its archive has each signature once.
# A store writes a run after at most 16,384 records, and that run has two partitions. The lineage
# makes the registry's snapshot exceed one chunk. Rounds 2 to 5 of nok are overwritten before that
# run is written, and rounds 4 and 5 again after it.
rm --recursive mesh {certificates,keys,identities,receipts}/*
run_qcmesh init --nodes 1 --replicas 1 --base-port "$base_port"
run_qcmesh identity renew --validity 170000h mesh/admin mesh/client mesh/nodes/node-0
start_nodes 0
{
  create_committee jpy 1
  create_committee nok 7
  printf '{"lineage": {"id": "image/%0100d"}}\n' {0..3999}
} >registry.jsonl
apply_updates registry.jsonl
accept_rounds nok 0 5
accept_in_bulk 0 199
apply_updates - <<'END'
{"seal": {"committee": "jpy", "epoch": 1, "throughRound": 9}}
{"prune": {"committee": "jpy", "epoch": 1, "throughRound": 9}}
END
accept_in_bulk 200 999
overwrite_rounds nok 2 5 4
accept_in_bulk 1000 16699
overwrite_rounds nok 4 5 5
kill_nodes 0
write_archive large-store
