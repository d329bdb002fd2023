#!/bin/bash
# `evidence watch --json --resume-file R >> LOG` dies in the middle of a line when LOG's volume fills. The next run appends the
# repeated proof to that fragment. No line of LOG has the proof, and `evidence verify` and `restore --evidence` reject all of LOG.
# CONTROL=1 leaves the volume room.
source "$HARNESS_DIRECTORY/harness.sh"
start_mesh
mkdir volume && mount -t tmpfs -o size=64k tmpfs volume || abort_setup mount
trap 'umount -l volume; remove_resources' EXIT
for index in $(seq 12); do "$QCMESH" keygen --output "k$index.pem" --id "usd/signer-$index" 2>/dev/null; done >usd.jsonl
jq -sc '{committee: {name: "usd", epoch: 1, threshold: 7, members: map(.lineage.id)}}' usd.jsonl >line && cat line >>usd.jsonl
"$QCMESH" registry apply usd.jsonl >/dev/null || abort_setup "registry apply"
"$QCMESH" evidence watch --json --resume-file resume.json >>volume/proofs.jsonl & helper_pids+=($!)
equivocate() { for message in a b; do "$QCMESH" sign --allow-equivocation --committee usd --epoch 1 --round "$1" --message $message "k$1.pem" 2>/dev/null | "$QCMESH" verify - >/dev/null; done; }
for index in $(seq 12); do
  equivocate "$index"; sleep 0.8
  [[ $index != 1 || -n ${CONTROL:-} ]] || cat /dev/zero >volume/other 2>/dev/null
done
kill "${helper_pids[0]}" 2>/dev/null; wait "${helper_pids[0]}"; echo "the first watch exited $?"
rm -f volume/other
timeout 4 "$QCMESH" evidence watch --json --resume-file resume.json >>volume/proofs.jsonl
signer_count=$(jq -Rr 'fromjson? | .id' volume/proofs.jsonl | sort -u | wc -l)
((signer_count == 12)) || record_failure "the log's lines have proofs against $signer_count of 12 signers, and the resume file is past all"
"$QCMESH" evidence verify volume/proofs.jsonl >/dev/null || record_failure "evidence verify rejects the log"
umount -l volume
print_result
