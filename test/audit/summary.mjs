// Counts how often a run reached each situation, and reports latencies, which no check limits.
import { getCertainView, isAccepted, listSigners } from './model.mjs';
import { measureMessages } from './promises.mjs';

function countValues(values) {
  const counts = {};
  for (const value of values.sort()) counts[value] = (counts[value] ?? 0) + 1;
  return counts;
}

function getLatencyMs(calls, quantile) {
  const latencies = calls.map((call) => call.end - call.start).sort((left, right) => left - right);
  return Math.round(latencies[Math.ceil(quantile * latencies.length) - 1]);
}

export function summarizeRun(model) {
  const { calls, decisions, eventsByType } = model;
  const { messageCount, certificateCount } = measureMessages(model);
  const isOverlapping = (left, right) => left.start < right.end && right.start < left.end;
  const downtimes = eventsByType.get('outage').filter((outage) => !outage.isPartitioned && !outage.isKnownStale);
  const answerableCalls = calls.filter((call) => call.responseMs !== undefined && !downtimes.some((outage) => outage.node === call.node && isOverlapping(outage, call)));
  const getMaximumMs = (field) => Math.round(answerableCalls.reduce((maximum, call) => Math.max(maximum, call[field]), 0));
  const hasQuorum = (call) => call.committee && !call.isSprayed
    && model.computeWeight(call.validSigners.filter((signer) => model.quarantineTimes.get(signer) > call.start && !model.isRevocationConfirmed(signer, call)), getCertainView(call)) >= call.committee.threshold;
  const quorumCalls = new Set(calls.filter(hasQuorum));
  const countConflictKeys = (isMatch) => new Set([...quorumCalls].filter((call) => model.callsByKey.get(call.key)
    .some((other) => quorumCalls.has(other) && other.digest !== call.digest && isMatch(other, call))).map((call) => call.key)).size;
  return {
    outcomes: countValues(eventsByType.get('Verify').map((call) => call.response?.reason ?? call.error?.code)),
    requestsByPath: countValues(calls.map((call) => call.path)),
    acceptancesByPath: countValues(model.acceptances.map((call) => call.path)),
    faults: countValues(eventsByType.get('fault').map((fault) => fault.name)),
    coverage: {
      keysWithRacingQuorums: countConflictKeys(isOverlapping),
      keysWithQuorumAfterAcceptance: countConflictKeys((earlier, call) => isAccepted(earlier) && earlier.end < call.start),
      responsesWithoutMajority: calls.filter((call) => call.response && model.lacksMajority(call)).length,
      decisionsAfterQuarantine: decisions.filter((call) => call.validSigners.some((signer) => model.quarantineTimes.get(signer) < call.start)).length,
      decisionsAfterRevocation: decisions.filter((call) => call.validSigners.some((signer) => model.isRevocationConfirmed(signer, call))).length,
      decisionsWithClones: decisions.filter((call) => listSigners(call, 'SHARED_LINEAGE').length > 0).length,
      quarantinedSigners: model.quarantineTimes.size,
      revokedSigners: model.revocationTimes.size,
      registryUpdates: eventsByType.get('apply').length,
      receipts: model.acceptances.filter((call) => call.response.receipt).length,
      recordReads: model.reads.length,
    },
    measurements: {
      messagesPerCertificate: Number((messageCount / certificateCount).toFixed(1)),
      healthyP99Ms: getLatencyMs(calls.filter((call) => call.phase === 'healthy'), 0.99),
      otherKeysInSprayP99Ms: getLatencyMs(calls.filter((call) => call.phase === 'spray' && !call.isSprayed), 0.99),
      slowestResponseMs: getMaximumMs('responseMs'),
      slowestConnectMs: getMaximumMs('connectMs'),
      slowestWithDriverDelayMs: getLatencyMs(answerableCalls, 1),
    },
  };
}
