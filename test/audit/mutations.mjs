// Tests the checker: each mutation doctors a correct record so that it breaks one promise.
import { getCertainView, listSigners, Model } from './model.mjs';
import { CHECKS } from './promises.mjs';

const OTHER_DIGEST = Buffer.alloc(32).toString('base64');
const ACCEPTANCE = { verdict: 'VERDICT_ACCEPT', reason: 'REASON_QUORUM_MET' };
const REFUSAL = { verdict: 'VERDICT_REFUSE', reason: 'REASON_BELOW_THRESHOLD' };

const findSigner = (calls, status) => calls.flatMap((call) => call.response.signers).find((signer) => signer.status === `SIGNER_STATUS_${status}`);
const changeStatus = (signer, status) => [[signer, { status: `SIGNER_STATUS_${status}` }]];
const findAfterAcceptance = (model, events) => events.find((event) => !event.response.historyIncomplete && model.findEarlierAcceptances(event).length > 0);
const findReceipt = (model) => model.acceptances.find((call) => call.response.receipt).response;
const appendEvents = (events, newEvents) => newEvents.map((event, index) => [events, { length: events.length + index + 1, [events.length + index]: event }]);

// Each entry is [promise, description, (model, events) => [[object, replacement fields], ...]].
const MUTATIONS = [
  ['P1', 'a second digest is accepted', (model) => {
    const call = model.refusals.find((refusal) => model.acceptancesByKey.get(refusal.key).some(({ digest }) => digest !== refusal.digest));
    return [[call.response, ACCEPTANCE]];
  }],
  ['P2', 'three owners are down during an acceptance', (model, events) => {
    const [{ key, start, end }] = model.acceptances;
    return appendEvents(events, model.findOwners({ key, start }).slice(0, 3).map((node) => ({ type: 'outage', node, start: start - 1, end: end + 1 })));
  }],
  ['P3', 'a quarantined signer is counted', (model) => {
    const signers = model.decisions.flatMap((call) => call.response.signers.filter(({ publicKey }) => model.quarantineTimes.get(publicKey) < call.start));
    return changeStatus(signers[0], 'COUNTED');
  }],
  ['P4', 'one verifier returns other weights', (model) => model.decisions
    .filter((call) => call.phase === 'agreement' && call.node === 'node-1').map(({ response }) => [response, { weight: response.weight + 1 }])],
  ['P5', 'an acceptance is lost', (model) => [[findAfterAcceptance(model, model.reads).response, { possiblyAcceptedDigests: [] }]]],
  ['P5', 'counted statements are lost', (model) => [[findAfterAcceptance(model, model.reads).response, { statements: [] }]]],
  ['P6', 'one node sends a million messages', (model) => {
    const { usage } = model.eventsByType.get('GetStatus').findLast((event) => event.phase === 'healthy').response;
    return [[usage, { sentPeerMessageCount: '1000000' }]];
  }],
  ['P7', 'other keys time out during the spray', (_, events) => events
    .filter((event) => event.phase === 'spray' && !event.isSprayed).map((event) => [event, { response: undefined, error: { code: 'transport' } }])],
  ['P8', 'a clone is counted', (model) => {
    const hasClones = (call) => model.computeWeight(call.validSigners, getCertainView(call)) === call.response.weight && listSigners(call, 'SHARED_LINEAGE').length > 0;
    return changeStatus(findSigner([model.decisions.find(hasClones)], 'SHARED_LINEAGE'), 'COUNTED');
  }],
  ['P8', 'an independent signer is reported as a clone', (model) => changeStatus(findSigner(model.acceptances, 'COUNTED'), 'SHARED_LINEAGE')],
  ['verdict', 'a forged signature is counted', (model) => changeStatus(findSigner(model.decisions, 'INVALID_SIGNATURE'), 'COUNTED')],
  ['verdict', 'a valid quorum is refused', (model) => [[model.acceptances[0].response, REFUSAL]]],
  ['finality', 'a refusal is reversed', (model, events) => {
    const [call] = model.refusals;
    return appendEvents(events, [{ ...call, start: call.end + 1, end: call.end + 2, response: { ...call.response, ...ACCEPTANCE } }]);
  }],
  ['reconciliation', 'a refusal omits the accepted digest', (model) => [[findAfterAcceptance(model, model.refusals).response, { ...REFUSAL, possiblyAcceptedDigests: [] }]]],
  ['reconciliation', 'a refusal lists an unknown digest', (model) => {
    const [{ response }] = model.refusals;
    return [[response, { possiblyAcceptedDigests: [...response.possiblyAcceptedDigests, OTHER_DIGEST] }]];
  }],
  ['detection', 'evidence is never stored', (model) => [
    ...model.evidenceLists.map((list) => [list, { evidence: [] }]),
    ...model.calls.filter((call) => call.response).map((call) => [call.response, { signers: [] }]),
  ]],
  ['revocation', 'no verifier applies a revocation that registry apply has confirmed', (model) => [
    ...model.eventsByType.get('ListEvidence').map((event) => [event, { response: undefined }]),
    ...model.calls.flatMap((call) => call.response?.signers ?? []).filter(({ status }) => status === 'SIGNER_STATUS_REVOKED').flatMap((signer) => changeStatus(signer, 'COUNTED')),
  ]],
  ['revocation', 'a signer that was never revoked is reported as revoked', (model) => changeStatus(findSigner(model.acceptances, 'COUNTED'), 'REVOKED')],
  ['revocation', 'stored revocations disappear', (model) => [[model.revocationLists.at(-1).response.revocationList, { revocations: [] }]]],
  ['evidence', 'an honest signer is quarantined', (model) => changeStatus(findSigner(model.acceptances, 'COUNTED'), 'QUARANTINED')],
  ['evidence', 'a proof does not verify', (model) => [[model.evidenceLists.at(-1).evidence[0].statements[0], { headDigest: OTHER_DIGEST }]]],
  ['evidenceList', 'a stored proof disappears', (model) => [[model.evidenceLists.at(-1), { evidence: model.evidenceLists.at(-1).evidence.slice(1) }]]],
  ['evidenceList', 'a stored proof changes after the last restore', (model) => {
    const [proof] = model.evidenceLists.at(-1).evidence.toSorted((left, right) => model.quarantineTimes.get(left.publicKey) - model.quarantineTimes.get(right.publicKey));
    return [[proof, { round: `${Number(proof.round) + 1}` }]];
  }],
  ['record', 'a forged statement is stored', (model) => [[findAfterAcceptance(model, model.reads).response.statements[0], { headDigest: OTHER_DIGEST }]]],
  ['seal', 'a sealed round is accepted', (model) => [[model.refusals.find((call) => model.isInRange('seal', call.certificate, getCertainView(call))).response, ACCEPTANCE]]],
  ['seal', 'an open round is reported as sealed', (model) => [[model.acceptances[0].response, { ...REFUSAL, reason: 'REASON_SEALED' }]]],
  ['restore', 'a restored key claims a complete history', (model) => model.refusals.map(({ response }) => [response, { historyIncomplete: false }])],
  ['exit', 'a node runs on a wrong disk until it is stopped', (model) => [[model.eventsByType.get('exit')[0], { status: 0 }]]],
  ['receipt', 'a requested receipt is missing', (model) => [[findReceipt(model), { receipt: undefined }]]],
  ['receipt', 'a receipt is for another digest', (model) => [[findReceipt(model).receipt, { headDigest: OTHER_DIGEST }]]],
  ['receipt', 'a receipt is invalid offline', (model) => [[model.eventsByType.get('receiptCheck')[0], { status: 1 }]]],
  ['input', 'an unregistered epoch is refused', (model) => [[model.calls.find((call) => !call.committee && call.response).response, REFUSAL]]],
  ['input', 'a registered epoch is unknown', (model) => [[model.acceptances[0].response, { verdict: 'VERDICT_HOLD', reason: 'REASON_UNKNOWN_COMMITTEE' }]]],
  ['input', 'a malformed request is accepted', (_, events) => [[events.find((event) => event.isMalformed), { error: undefined, response: ACCEPTANCE }]]],
  ['input', 'a malformed request may be retried', (_, events) => [[events.find((event) => event.isMalformed), { error: { code: 'unavailable', message: 'try again' } }]]],
  ['progress', 'a node crashes', (_, events) => appendEvents(events, [{ type: 'failure', message: 'node-0 exited with 2' }])],
];

// Returns each mutation's result. events must have no violation, and is restored after each mutation.
export function runMutations(events) {
  const untested = Object.keys(CHECKS).filter((promise) => !MUTATIONS.some(([name]) => name === promise));
  if (untested.length > 0) throw new Error(`promises without a mutation: ${untested}`);
  const model = new Model(events);
  return MUTATIONS.map(([promise, description, listEdits]) => {
    const edits = listEdits(model, events);
    const originals = edits.map(([object, fields]) => [object, Object.fromEntries(Object.keys(fields).map((name) => [name, object[name]]))]);
    for (const [object, fields] of edits) Object.assign(object, fields);
    const isCaught = !CHECKS[promise](new Model(events)).next().done;
    for (const [object, fields] of originals) Object.assign(object, fields);
    return { promise, description, isCaught };
  });
}
