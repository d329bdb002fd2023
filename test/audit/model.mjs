// Derives from a record what was true when. A fact may be in effect from the
// start of the call that introduces it, and must be from the end of a call that confirms it.
import { verifyStatement } from './statement.mjs';

export const formatKey = ({ committee, epoch, round }) => `${committee} ${epoch} ${round}`;
export const isAccepted = (call) => call.response?.verdict === 'VERDICT_ACCEPT';
export const isRefused = (call) => call.response?.verdict === 'VERDICT_REFUSE';
export const listSigners = (call, ...statuses) => (call.response?.signers ?? [])
  .filter(({ status }) => statuses.includes(status.replace('SIGNER_STATUS_', ''))).map(({ publicKey }) => publicKey);
export const listRevokedSigners = (list, ...states) => list.response.revocationList.revocations
  .filter(({ publicKey, state }) => publicKey && states.includes(state.replace('EVIDENCE_STATE_', ''))).map(({ publicKey }) => publicKey);

// A view selects the registry updates that a call must, or may, have observed.
export const getCertainView = (call) => (update) => update.end < call.start;
export const getPossibleView = (call) => (update) => update.start < call.end;

// Mutations build many models of one record, and never change a certificate.
const authenticSigners = new WeakMap();

function listAuthenticSigners(certificate) {
  if (!authenticSigners.has(certificate)) {
    const valid = certificate.signatures.filter((signature) => verifyStatement(certificate, signature));
    authenticSigners.set(certificate, [...new Set(valid.map(({ publicKey }) => publicKey))]);
  }
  return authenticSigners.get(certificate);
}

export class MultiMap extends Map {
  get(key) {
    return super.get(key) ?? [];
  }

  add(key, value) {
    if (!this.has(key)) this.set(key, []);
    this.get(key).push(value);
  }
}

class EarliestTimes extends Map {
  get(key) {
    return super.get(key) ?? Infinity;
  }

  add(key, time) {
    this.set(key, Math.min(time, this.get(key)));
  }
}

export class Model {
  eventsByType = new MultiMap();
  callsByKey = new MultiMap();
  acceptancesByKey = new MultiMap();
  signerIds = new Map();
  // By public key: when a second digest was first sent, and when a response first showed stored evidence.
  equivocationTimes = new EarliestTimes();
  quarantineTimes = new EarliestTimes();
  // By public key: when a response first showed a stored revocation.
  revocationTimes = new EarliestTimes();
  #revocations = new MultiMap();
  #ownersByKey = new Map();
  #committees = new Map();
  #parentEdges = new MultiMap();
  #ranges = new MultiMap();
  #outages = new MultiMap();

  // events must be in the order in which they were recorded.
  constructor(events) {
    for (const event of events) this.eventsByType.add(event.type, event);
    for (const update of this.eventsByType.get('apply')) update.lines.forEach((line) => this.#addRegistryLine(line, update));
    for (const restore of this.eventsByType.get('restore')) {
      for (const { committee, epoch } of restore.sealedEpochs) this.#addRegistryLine({ seal: { committee, epoch, throughRound: Infinity } }, restore);
    }
    for (const outage of this.eventsByType.get('outage')) this.#outages.add(outage.node, outage);
    this.calls = this.eventsByType.get('Verify').filter((event) => !event.isMalformed).map((event) => this.#annotateCall(event));
    this.acceptances = this.calls.filter(isAccepted);
    this.refusals = this.calls.filter(isRefused);
    this.decisions = [...this.acceptances, ...this.refusals].filter((call) => call.committee);
    this.reads = this.eventsByType.get('GetRecord').filter((read) => read.response).map((read) => ({ ...read, key: formatKey(read.request) }));
    this.evidenceLists = this.eventsByType.get('evidenceList');
    this.revocationLists = this.eventsByType.get('ListEvidence').filter(({ request, response }) => request.listRevocations && response);
    for (const call of this.calls) this.callsByKey.add(call.key, call);
    for (const call of this.acceptances) this.acceptancesByKey.add(call.key, call);
    for (const read of this.reads) this.#ownersByKey.set(read.key, read.response.owners);
    this.#indexEvidence();
    this.#indexRevocations();
  }

  #addRegistryLine(line, update) {
    const [[kind, value]] = Object.entries(line);
    if (kind === 'lineage') {
      if (value.publicKey) this.signerIds.set(value.publicKey, value.id);
      for (const parent of value.parents ?? []) this.#parentEdges.add(value.id, { parent, update });
    } else if (kind === 'committee') {
      this.#committees.set(`${value.name} ${value.epoch}`, { ...value, update });
    } else if (kind === 'revoke') {
      this.#revocations.add(value.signer, update);
    } else {
      this.#ranges.add(`${kind} ${value.committee} ${value.epoch}`, { ...value, update });
    }
  }

  #annotateCall(event) {
    const { certificate } = event.request;
    const committee = this.#committees.get(`${certificate.committee} ${certificate.epoch}`);
    const validSigners = listAuthenticSigners(certificate).filter((publicKey) => this.isMember(committee, publicKey));
    return { ...event, certificate, committee, key: formatKey(certificate), digest: certificate.headDigest, validSigners };
  }

  #indexEvidence() {
    const firstDigests = new Map();
    for (const call of this.calls) {
      for (const signer of call.validSigners) {
        const slot = `${call.key} ${signer}`;
        if (!firstDigests.has(slot)) firstDigests.set(slot, call.digest);
        if (firstDigests.get(slot) !== call.digest) this.equivocationTimes.add(signer, call.start);
      }
      for (const signer of listSigners(call, 'QUARANTINED')) this.quarantineTimes.add(signer, call.end);
    }
    for (const { evidence, end } of this.evidenceLists) {
      for (const proof of evidence) if (proof.state === 'EVIDENCE_STATE_STORED') this.quarantineTimes.add(proof.publicKey, end);
    }
  }

  #indexRevocations() {
    for (const call of this.calls) for (const signer of listSigners(call, 'REVOKED')) this.revocationTimes.add(signer, call.end);
    for (const list of this.revocationLists) for (const signer of listRevokedSigners(list, 'STORED')) this.revocationTimes.add(signer, list.end);
  }

  // Whether the updates in view revoke the signer or one of its ancestors.
  isRevoked(publicKey, view) {
    return this.findAncestors(publicKey, view).some((id) => this.#revocations.get(id).some(view));
  }

  // Whether `registry apply` or a response had confirmed the signer's revocation when event started.
  isRevocationConfirmed(publicKey, event) {
    return this.revocationTimes.get(publicKey) < event.start || this.isRevoked(publicKey, getCertainView(event));
  }

  isMember(committee, publicKey) {
    return Boolean(committee?.members.includes(this.signerIds.get(publicKey)));
  }

  // kind is 'seal' or 'prune'.
  isInRange(kind, { committee, epoch, round }, view) {
    return this.#ranges.get(`${kind} ${committee} ${epoch}`).some((range) => view(range.update) && round <= range.throughRound);
  }

  findAncestors(publicKey, view) {
    const ancestors = new Set([this.signerIds.get(publicKey)]);
    for (const id of ancestors) {
      for (const edge of this.#parentEdges.get(id)) if (view(edge.update)) ancestors.add(edge.parent);
    }
    return [...ancestors];
  }

  // The size of the largest subset of publicKeys with pairwise disjoint ancestors, by exhaustive search.
  computeWeight(publicKeys, view) {
    const searchSubsets = ([first, ...rest]) => {
      if (!first) return 0;
      const unrelated = rest.filter((ancestors) => !ancestors.some((id) => first.includes(id)));
      return Math.max(1 + searchSubsets(unrelated), unrelated.length < rest.length ? searchSubsets(rest) : 0);
    };
    return searchSubsets(publicKeys.map((publicKey) => this.findAncestors(publicKey, view)));
  }

  findEarlierAcceptances({ key, start }) {
    return this.acceptancesByKey.get(key).filter((call) => call.end < start);
  }

  // The restores that may have registered the key's epoch from the journal: it was in no surviving log, or still being applied.
  listReplays(key) {
    const update = this.#committees.get(key.slice(0, key.lastIndexOf(' ')))?.update;
    return this.eventsByType.get('restore').filter((restore) => update?.start < restore.end && (restore.logBackupTime ?? restore.start) < update.end);
  }

  // Returns the owners in the key's last read, or none if a replay after start may have placed its epoch on other groups.
  findOwners({ key, start }) {
    return this.listReplays(key).some((restore) => start < restore.end) ? [] : this.#ownersByKey.get(key) ?? [];
  }

  // Whether a restore in view covers the key's owners.
  isRestored(key, view) {
    return this.eventsByType.get('restore').some((restore) => view(restore) && this.#ownersByKey.get(key)?.some((owner) => restore.nodes.includes(owner)));
  }

  // Whether at least half of the key's owners were down from start to end. A partition cuts only the peer ports,
  // so it does not stop votes, which every Verify call uses except one that an owner coordinates.
  lacksMajority({ type, key, node: target, request, start, end }) {
    const owners = this.findOwners({ key, start });
    const needsPeers = type === 'GetRecord' || (owners.includes(target) && !request.includeReceipt);
    const isDown = (node) => this.#outages.get(node).some((outage) => (needsPeers || !outage.isPartitioned) && outage.start < start && end < (outage.end ?? Infinity));
    return owners.length > 0 && owners.filter(isDown).length >= owners.length / 2;
  }
}
