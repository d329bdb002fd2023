// One check per promise in README.md. Each yields [event, message] for every violation.
import { formatKey, getCertainView, getPossibleView, isAccepted, isRefused, listRevokedSigners, listSigners, MultiMap } from './model.mjs';
import { MESH_NAME, verifyStatement } from './statement.mjs';

// A merge is 8 messages and a forward 2. The rest is slack for hedges.
const MAX_MESSAGES_PER_CERTIFICATE = 20;
const MAX_BACKGROUND_MESSAGES_PER_NODE_SECOND = 50;

const isSealedRefusal = (call) => call.response.reason === 'REASON_SEALED';

function* checkSingleAcceptance(model) {
  for (const [first, ...others] of model.acceptancesByKey.values()) {
    for (const call of others) if (call.digest !== first.digest) yield [call, `accepted ${call.digest} and ${first.digest}`];
  }
  for (const call of model.calls) if (call.response?.reason === 'REASON_ROLLBACK_DETECTED') yield [call, 'the gateway withheld the acceptance of a second digest'];
}

function* checkMajority(model) {
  for (const call of [...model.acceptances, ...model.reads]) if (model.lacksMajority(call)) yield [call, 'succeeded while a majority of the owners was down'];
}

function* checkQuarantine(model) {
  for (const call of model.decisions) {
    for (const signer of listSigners(call, 'COUNTED')) {
      if (model.quarantineTimes.get(signer) < call.start) yield [call, `counted ${signer}, quarantined at ${model.quarantineTimes.get(signer)} ms`];
    }
  }
}

function* checkRevocations(model) {
  for (const call of model.decisions) {
    for (const signer of listSigners(call, 'COUNTED', 'SHARED_LINEAGE')) {
      if (model.isRevocationConfirmed(signer, call)) yield [call, `${signer} is eligible after its revocation was confirmed`];
    }
    for (const signer of listSigners(call, 'REVOKED')) {
      if (!model.isRevoked(signer, getPossibleView(call))) yield [call, `reported ${signer} as revoked, which no update had revoked`];
    }
  }
  const revokedSigners = [...model.signerIds.keys()].filter((signer) => model.isRevoked(signer, () => true));
  for (const list of model.revocationLists) {
    const storedSigners = new Set(listRevokedSigners(list, 'STORED'));
    for (const signer of revokedSigners) {
      if (!storedSigners.has(signer) && model.isRevocationConfirmed(signer, list)) yield [list, `the list lacks the stored revocation of ${signer}`];
    }
    for (const signer of listRevokedSigners(list, 'STORED', 'PENDING')) {
      if (!model.isRevoked(signer, getPossibleView(list))) yield [list, `the list has ${signer}, which no update had revoked`];
    }
  }
}

function* checkAgreement(model) {
  const outcomes = new Map();
  const calls = model.decisions.filter((call) => call.phase === 'agreement');
  const phaseStart = Math.min(...calls.map((call) => call.start));
  const isEvidenceStable = (signer) => !model.quarantineTimes.has(signer) || model.quarantineTimes.get(signer) < phaseStart;
  for (const call of calls.filter(({ validSigners }) => validSigners.every(isEvidenceStable))) {
    const request = JSON.stringify(call.request);
    const outcome = `${call.response.verdict}, weight ${call.response.weight}, quarantined [${listSigners(call, 'QUARANTINED')}]`;
    if (!outcomes.has(request)) outcomes.set(request, outcome);
    if (outcomes.get(request) !== outcome) yield [call, `${outcome}; another verifier returned ${outcomes.get(request)}`];
  }
}

function* checkDurability(model) {
  for (const read of model.reads.filter(({ response }) => !response.historyIncomplete)) {
    for (const call of model.findEarlierAcceptances(read)) {
      if (!read.response.possiblyAcceptedDigests.includes(call.digest)) yield [read, `the record lacks accepted digest ${call.digest}`];
      for (const signer of listSigners(call, 'COUNTED')) {
        const digests = read.response.statements.filter(({ publicKey }) => publicKey === signer).map(({ headDigest }) => headDigest);
        if (digests.length < 2 && digests[0] !== call.digest) yield [read, `the record lacks the counted statement of ${signer}`];
      }
    }
  }
}

export function measureMessages(model) {
  const readings = new MultiMap();
  for (const event of model.eventsByType.get('GetStatus')) if (event.phase === 'healthy' && event.response) readings.add(event.node, event);
  const sumDifferences = (getValue) => [...readings.values()].reduce((sum, events) => sum + getValue(events.at(-1)) - getValue(events[0]), 0);
  return {
    messageCount: sumDifferences((event) => Number(event.response.usage.sentPeerMessageCount)),
    nodeSeconds: sumDifferences((event) => event.end / 1000),
    certificateCount: model.calls.filter((call) => call.phase === 'healthy').length,
  };
}

function* checkMessageCount(model) {
  const { messageCount, nodeSeconds, certificateCount } = measureMessages(model);
  const limit = certificateCount * MAX_MESSAGES_PER_CERTIFICATE + nodeSeconds * MAX_BACKGROUND_MESSAGES_PER_NODE_SECOND;
  if (messageCount > limit) yield [{}, `${messageCount} peer messages for ${certificateCount} certificates, limit ${limit}`];
  const [{ groupSize }] = model.eventsByType.get('layout');
  const [growth] = model.eventsByType.get('growth');
  for (const read of model.reads) {
    const { owners } = read.response;
    const sizes = [getCertainView(read), getPossibleView(read)].map((view) => groupSize + (growth && view(growth) ? 1 : 0));
    const hasSameOwners = model.findOwners(read).slice(0, owners.length).every((owner, slot) => owner === owners[slot]);
    if (!sizes.includes(owners.length) || !hasSameOwners) yield [read, `owners are [${owners}], expected the same ${sizes[0]} in every read`];
  }
}

function* checkSprayIsolation(model) {
  const calls = model.calls.filter((call) => call.phase === 'spray');
  const sprayEnd = calls.reduce((end, call) => (call.isSprayed ? Math.max(end, call.end) : end), 0);
  const others = calls.filter((call) => !call.isSprayed);
  for (const call of others) if (call.response?.reason === 'REASON_OVERLOADED') yield [call, 'shed because of a spray on another key'];
  const decidedCount = others.filter((call) => (isAccepted(call) || isRefused(call)) && call.end < sprayEnd).length;
  if (decidedCount < others.length / 2) yield [{}, `only ${decidedCount} of ${others.length} other keys were decided during the spray`];
}

function* checkLineage(model) {
  for (const call of model.decisions) {
    const counted = listSigners(call, 'COUNTED');
    if (model.computeWeight(counted, getCertainView(call)) < counted.length) yield [call, 'two counted signers share an ancestor'];
    const view = getPossibleView(call);
    const minimumWeight = model.computeWeight(listSigners(call, 'COUNTED', 'SHARED_LINEAGE'), view);
    if (counted.length < minimumWeight) yield [call, `counted ${counted.length} signers, but ${minimumWeight} are independent`];
    for (const { publicKey, status, sharedAncestor } of call.response.signers) {
      const hasAncestor = (signer) => model.findAncestors(signer, view).includes(sharedAncestor);
      if (status === 'SIGNER_STATUS_SHARED_LINEAGE' && !(hasAncestor(publicKey) && counted.some(hasAncestor))) yield [call, `wrong sharedAncestor "${sharedAncestor}"`];
    }
  }
}

function listAllowedStatuses(model, call, publicKey) {
  if (!model.isMember(call.committee, publicKey)) return ['NOT_MEMBER'];
  const statuses = call.validSigners.includes(publicKey) ? ['COUNTED', 'SHARED_LINEAGE'] : ['INVALID_SIGNATURE'];
  return [...statuses, 'REVOKED', 'QUARANTINED', 'EVIDENCE_PENDING']; // checkRevocations and checkEvidenceAuthenticity check the last three.
}

function* checkVerdict(model) {
  for (const call of model.decisions) {
    const { weight, threshold, signers, verdict } = call.response;
    const publicKeys = call.certificate.signatures.map(({ publicKey }) => publicKey);
    if (`${signers.map(({ publicKey }) => publicKey)}` !== `${publicKeys}`) yield [call, 'signers does not match the signatures'];
    for (const publicKey of new Set(publicKeys)) {
      const statuses = signers.filter((signer) => signer.publicKey === publicKey)
        .map(({ status }) => status.replace('SIGNER_STATUS_', '')).filter((status) => status !== 'DUPLICATE');
      const allowed = listAllowedStatuses(model, call, publicKey);
      if (statuses.length !== 1 || !allowed.includes(statuses[0])) yield [call, `${publicKey} has status [${statuses}], expected one of [${allowed}]`];
    }
    if (weight !== listSigners(call, 'COUNTED').length) yield [call, `weight ${weight} is not the number of counted signers`];
    if (threshold !== call.committee.threshold) yield [call, `threshold is ${threshold}, expected ${call.committee.threshold}`];
    if (isAccepted(call) !== (weight >= threshold && !isSealedRefusal(call))) yield [call, `${verdict} with weight ${weight} and threshold ${threshold}`];
  }
}

function* checkRefusalFinality(model) {
  for (const refusal of model.refusals) {
    const { possiblyAcceptedDigests, historyIncomplete } = refusal.response;
    for (const call of model.acceptancesByKey.get(refusal.key)) {
      if (call.digest !== refusal.digest || !call.validSigners.every((signer) => refusal.validSigners.includes(signer))) continue;
      if (refusal.end < call.start) yield [call, `accepted signatures that were refused at ${refusal.end} ms`];
      else if (!historyIncomplete && !possiblyAcceptedDigests.includes(call.digest)) yield [refusal, 'refused accepted signatures without listing their digest'];
    }
  }
}

function* checkReconciliation(model) {
  for (const refusal of model.refusals) {
    const { possiblyAcceptedDigests, historyIncomplete, reason } = refusal.response;
    if (historyIncomplete) continue;
    for (const { digest } of model.findEarlierAcceptances(refusal)) {
      if (!possiblyAcceptedDigests.includes(digest)) yield [refusal, `possiblyAcceptedDigests lacks ${digest}`];
    }
    const expectedReason = possiblyAcceptedDigests.includes(refusal.digest) ? 'REASON_QUORUM_LOST' : 'REASON_BELOW_THRESHOLD';
    if (!isSealedRefusal(refusal) && reason !== expectedReason) yield [refusal, `reason is ${reason}, expected ${expectedReason}`];
  }
  for (const event of [...model.refusals, ...model.reads]) {
    const isPruned = model.isInRange('prune', event.certificate ?? event.request, getPossibleView(event));
    const isRestored = model.isRestored(event.key, getPossibleView(event)) || model.listReplays(event.key).some(getPossibleView(event));
    if (event.response.historyIncomplete && !isPruned && !isRestored) yield [event, 'historyIncomplete on a key that was neither pruned nor restored'];
    for (const digest of event.response.possiblyAcceptedDigests) {
      const hasQuorum = (call) => call.digest === digest && call.start < event.end && call.validSigners.length >= call.committee.threshold;
      if (!model.callsByKey.get(event.key).some(hasQuorum)) yield [event, `possiblyAcceptedDigests has ${digest}, which never had a quorum`];
    }
  }
}

function* checkDetection(model) {
  const callsBySlot = new MultiMap();
  for (const call of model.decisions.filter((decision) => !isSealedRefusal(decision))) {
    for (const signer of call.validSigners) callsBySlot.add(`${signer} ${call.key}`, call);
  }
  for (const [slot, calls] of callsBySlot) {
    if (calls.every((call) => call.digest === calls[0].digest)) continue;
    const [signer] = slot.split(' ');
    if (!model.quarantineTimes.has(signer)) yield [calls[0], `${signer} equivocated and was never quarantined`];
    for (const call of calls.filter((candidate) => listSigners(candidate, 'COUNTED').includes(signer))) {
      if (calls.some((other) => other.digest !== call.digest && other.end < call.start)) yield [call, `counted ${signer} after a decision on its other digest`];
    }
  }
}

function* checkEvidenceAuthenticity(model) {
  for (const call of model.calls) {
    const pendingSigners = listSigners(call, 'EVIDENCE_PENDING').filter((signer) => !model.isRevoked(signer, getPossibleView(call)));
    for (const signer of [...listSigners(call, 'QUARANTINED'), ...pendingSigners]) {
      if (model.equivocationTimes.get(signer) > call.end) yield [call, `reported evidence against ${signer}, which had not equivocated`];
    }
  }
  const proofs = new Map(model.evidenceLists.flatMap((list) => list.evidence.map((proof) => [JSON.stringify(proof), [list, proof]])));
  for (const [list, proof] of proofs.values()) {
    const { publicKey, statements, mesh } = proof;
    const validDigests = statements.filter(({ headDigest, signature }) => verifyStatement({ ...proof, headDigest }, { publicKey, signature })).map(({ headDigest }) => headDigest);
    if (mesh !== MESH_NAME || new Set(validDigests).size !== 2 || !model.equivocationTimes.has(publicKey)) yield [list, `invalid proof against ${publicKey}`];
  }
}

function* checkEvidenceLists(model) {
  const storedProofs = new Map();
  for (const list of model.evidenceLists) {
    const proofs = new Map(list.evidence.map((proof) => [proof.publicKey, proof]));
    if (proofs.size !== list.evidence.length) yield [list, 'two proofs for one signer'];
    for (const [signer, time] of model.quarantineTimes) {
      if (time > list.start) continue;
      if (proofs.get(signer)?.state !== 'EVIDENCE_STATE_STORED') {
        yield [list, `no stored proof against ${signer}, quarantined at ${time} ms`];
        continue;
      }
      const proof = JSON.stringify(proofs.get(signer));
      const earlier = storedProofs.get(signer);
      // The backup may have another proof of the signer as pending, which the restored log then takes first.
      const isErasedBy = (restore) => restore.logBackupTime !== null && restore.logBackupTime < time
        && Math.min(earlier.list.start, list.start) < restore.end && restore.start < Math.max(earlier.list.end, list.end);
      if (earlier && earlier.proof !== proof && !model.eventsByType.get('restore').some(isErasedBy)) yield [list, `the stored proof against ${signer} changed`];
      storedProofs.set(signer, { proof, list });
    }
  }
}

function* checkRecordAuthenticity(model) {
  for (const read of model.reads) {
    for (const statement of read.response.statements) {
      const hasStatement = (call) => call.digest === statement.headDigest && call.start < read.end && call.validSigners.includes(statement.publicKey);
      const isAuthentic = model.callsByKey.get(read.key).some(hasStatement) && verifyStatement({ ...read.request, ...statement }, statement);
      if (!isAuthentic) yield [read, `the statement of ${statement.publicKey} is from no well-formed request or does not verify`];
    }
  }
}

function* checkSeals(model) {
  for (const call of model.decisions) {
    const view = isSealedRefusal(call) ? getPossibleView(call) : getCertainView(call);
    const isSealed = model.isInRange('seal', call.certificate, view);
    if (isSealed !== isSealedRefusal(call)) yield [call, `${call.response.reason} on a round that is ${isSealed ? '' : 'not '}sealed`];
    if (model.isInRange('prune', call.certificate, getCertainView(call)) && !call.response.historyIncomplete) yield [call, 'no historyIncomplete on a pruned round'];
  }
}

function* checkRestores(model) {
  for (const call of model.decisions) {
    const isAfterRestore = (restore) => getCertainView(call)(restore) && call.committee.update.end < restore.start;
    if (model.isRestored(call.key, isAfterRestore) && !(isSealedRefusal(call) && call.response.historyIncomplete)) {
      yield [call, `${call.response.reason} with historyIncomplete ${call.response.historyIncomplete} on a restored key`];
    }
  }
}

function* checkExits(model) {
  for (const event of model.eventsByType.get('exit')) {
    if (event.status !== event.expectedStatus) yield [event, `exit status is ${event.status}, expected ${event.expectedStatus}`];
  }
}

function* checkReceipts(model) {
  for (const call of model.calls.filter(({ response }) => response)) {
    const { receipt, threshold } = call.response;
    const isExpected = Boolean(call.request.includeReceipt) && isAccepted(call);
    if (Boolean(receipt) !== isExpected) yield [call, `${call.response.verdict} ${receipt ? 'with an unexpected' : 'without the requested'} receipt`];
    if (!receipt) continue;
    const actual = `${formatKey(receipt)} ${receipt.headDigest} ${receipt.threshold} ${receipt.signers.toSorted()}`;
    const expected = `${call.key} ${call.digest} ${threshold} ${listSigners(call, 'COUNTED').sort()}`;
    if (actual !== expected) yield [call, `the receipt is for ${actual}, expected ${expected}`];
    const owners = model.findOwners(call);
    if (owners.length > 0 && !receipt.votes.every(({ node }) => owners.includes(`node-${node}`))) yield [call, `the receipt has a vote from outside [${owners}]`];
  }
  for (const event of model.eventsByType.get('receiptCheck')) {
    const { isAltered, receiptCount, validCount, status } = event;
    if (status !== (isAltered ? 1 : 0) || validCount !== (isAltered ? 0 : receiptCount)) {
      yield [event, `receipt verify exited with ${status}, and ${validCount} of ${receiptCount} ${isAltered ? 'altered' : 'unaltered'} receipts are valid`];
    }
  }
}

function* checkInputHandling(model) {
  for (const read of model.eventsByType.get('GetRecord')) {
    if (read.error && !['transport', 'unavailable'].includes(read.error.code)) yield [read, `error ${JSON.stringify(read.error)} for a registered epoch`];
  }
  for (const call of model.calls) {
    if (!call.committee && (isAccepted(call) || isRefused(call))) yield [call, `${call.response.verdict} on an unregistered epoch`];
    if (call.committee?.update.end < call.start && call.response?.reason === 'REASON_UNKNOWN_COMMITTEE') yield [call, 'reported a registered epoch as unknown'];
    if (call.error && !['transport', 'unavailable'].includes(call.error.code)) yield [call, `error ${JSON.stringify(call.error)} for a well-formed request`];
  }
  for (const event of model.eventsByType.get('Verify').filter(({ isMalformed, end }) => isMalformed && end)) {
    // A verifier at its limit of connections reads no request.
    if (event.error?.code === 'unavailable' && event.error.message.startsWith('the verifier refused the connection')) continue;
    if (!['transport', 'invalid_argument', 'resource_exhausted'].includes(event.error?.code)) yield [event, `error code ${event.error?.code} for a malformed request`];
  }
}

function* checkProgress(model) {
  for (const event of model.eventsByType.get('failure')) yield [event, event.message];
  for (const event of model.eventsByType.get('GetStatus')) if (event.response?.splitView) yield [event, 'the registry has a split view'];
}

export const CHECKS = {
  P1: checkSingleAcceptance, P2: checkMajority, P3: checkQuarantine, P4: checkAgreement,
  P5: checkDurability, P6: checkMessageCount, P7: checkSprayIsolation, P8: checkLineage,
  verdict: checkVerdict, finality: checkRefusalFinality, reconciliation: checkReconciliation, detection: checkDetection,
  revocation: checkRevocations, evidence: checkEvidenceAuthenticity, evidenceList: checkEvidenceLists, record: checkRecordAuthenticity,
  seal: checkSeals, restore: checkRestores, exit: checkExits, receipt: checkReceipts, input: checkInputHandling, progress: checkProgress,
};

export function findViolations(model, promises = Object.keys(CHECKS)) {
  return promises.flatMap((promise) => [...CHECKS[promise](model)].map(([{ type, node, key, start }, message]) => ({ promise, message, type, node, key, start })));
}
