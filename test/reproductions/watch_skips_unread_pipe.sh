#!/bin/bash
# `evidence watch --resume-file R | CONSUMER` saves its token once the lines are in the pipe. After a crash of the pipeline,
# the next run skips the proofs that the consumer had not read yet. CONTROL=1 kills the pipeline after the consumer has caught up.
source "$HARNESS_DIRECTORY/harness.sh"
start_mesh
for message in a b; do "$QCMESH" sign --allow-equivocation --committee eur --epoch 1 --round 1 --message $message a.pem b.pem c.pem 2>/dev/null | "$QCMESH" verify - >/dev/null; done
mkfifo pipe
run_pipeline() {
  while read -r line; do echo "$line" >>delivered.jsonl; sleep 2 </dev/null; done <pipe & local consumer_pid=$!
  "$QCMESH" evidence watch --json --resume-file resume.json >pipe & local watch_pid=$!
  wait_until 20 test -s resume.json
  sleep "$1"
  kill -KILL $consumer_pid $watch_pid; wait $consumer_pid $watch_pid
} 2>/dev/null
run_pipeline "$([[ -n ${CONTROL:-} ]] && echo 7 || echo 0.5)"
run_pipeline 8
proof_count=$(sort -u delivered.jsonl | wc -l)
((proof_count == 3)) || record_failure "the consumer got $proof_count of 3 proofs in two runs"
print_result
