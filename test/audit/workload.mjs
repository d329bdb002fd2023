// Generates requests. It has no expectations: the checker derives them from the record.
import { setTimeout as sleep } from 'node:timers/promises';
import { waitUntil } from './mesh.mjs';
import { createArray } from './random.mjs';
import { createSigner, signStatement } from './statement.mjs';

const THRESHOLD = 7;
const MEMBER_COUNT = 11;
const REQUESTS_PER_RECEIPT = 8;
const MAX_CONCURRENT_UPDATES = 2;
const expandWeights = (weights) => Object.entries(weights).flatMap(([name, weight]) => createArray(weight, () => name));
const ACTIONS = expandWeights({
  sendNewCertificate: 80, recheckAcceptance: 50, sendCloneQuorum: 8, sendForgery: 12, growQuorum: 8, readRecord: 20, readEvidence: 2,
  readRevocations: 1, sendMalformed: 2, sendUnknownEpoch: 2, raceConflicts: 2, contradictAcceptance: 1, sendMinorityConflict: 2, lowerWeight: 4,
});
const UPDATES = expandWeights({ addLateParent: 3, sealRounds: 2, revokeLineage: 3 });

const getDecisionKey = ({ committee, epoch, round }) => ({ committee, epoch, round });

async function runConcurrently(concurrency, elements, action) {
  const iterator = elements.values();
  await Promise.all(createArray(concurrency, async () => {
    for (const element of iterator) await action(element);
  }));
}

export class Workload {
  committees = [];
  accepted = [];
  contested = [];
  keys = [];
  signers = [];
  revocations = [];
  idCount = 0;
  openUpdateCount = 0;

  constructor(mesh, random) {
    Object.assign(this, { mesh, random });
  }

  createSigner(lines, parents) {
    const signer = createSigner(`signer-${this.idCount++}`, this.random.drawBytes());
    lines.push({ lineage: { id: `${signer.id}/machine`, parents } });
    lines.push({ lineage: { id: signer.id, parents: [`${signer.id}/machine`], publicKey: signer.publicKey } });
    return { ...signer, ancestors: [signer.id, `${signer.id}/machine`, ...parents] };
  }

  createCommittee(lines, members, threshold = THRESHOLD) {
    const definition = { name: `committee-${this.idCount++}`, epoch: this.random.drawInteger(0, 2), threshold };
    const stripeCount = this.random.drawInteger(1, this.mesh.groups.length);
    lines.push({ committee: { ...definition, stripeCount, members: members.map((member) => member.id) } });
    return { ...definition, members, nextRound: 0 };
  }

  // Twelve relay chains of up to 30 levels from one root, and twelve independent members. A quorum needs all of those and one clone.
  async registerCloneCommittee() {
    const lines = [{ lineage: { id: 'root' } }];
    const clones = createArray(12, (chain) => {
      const ids = ['root', ...createArray(30 - 2 * chain, (level) => `relay-${chain}-${level}`)];
      lines.push(...ids.slice(1).map((id, index) => ({ lineage: { id, parents: [ids[index]] } })));
      return this.createSigner(lines, ids.slice(-1));
    });
    this.cloneCommittee = this.createCommittee(lines, [...clones, ...createArray(12, () => this.createSigner(lines, []))], 13);
    await this.mesh.applyRegistry(this.random.drawSample(lines));
  }

  // Quarantine is permanent, so the run keeps adding committees. They share signers with each other and with older ones.
  async registerCommittees() {
    const images = createArray(5, () => `image-${this.idCount++}`);
    const lines = images.map((id) => ({ lineage: { id } }));
    this.signers.push(...createArray(36, (index) => this.createSigner(lines, this.random.drawSample(images, index < 8 ? 1 + (index % 2) : 0))));
    const committees = createArray(8, () => this.createCommittee(lines, this.random.drawSample(this.signers.slice(-44), MEMBER_COUNT)));
    if (this.revocations.length > 0) committees.push(this.createCommitteeWithRevokedMembers(lines));
    await this.mesh.applyRegistry(this.random.drawSample(lines));
    this.committees.push(...committees);
    await this.probeCommittees(committees);
  }

  // Its epoch may be on groups that have never served the revoked signer. One member is a new descendant of the revoked ID.
  createCommitteeWithRevokedMembers(lines) {
    const { id, signer } = this.random.drawElement(this.revocations.slice(this.random.drawElement([0, -2])));
    const others = this.random.drawSample(this.signers.slice(-36), MEMBER_COUNT - 2);
    return this.createCommittee(lines, [signer, this.createSigner(lines, [id]), ...others]);
  }

  drawCommittee() {
    return this.random.drawElement(this.committees.slice(-16));
  }

  // Includes paused nodes, which then answer from an outdated state when they resume.
  drawNode() {
    return this.random.drawElement(this.mesh.nodes.filter((node) => node.child)) ?? this.mesh.nodes[0];
  }

  // The four paths get equal shares.
  drawTarget() {
    return this.random.drawElement([this.drawNode(), ...this.mesh.services]);
  }

  // The relay serves only well-formed Verify calls.
  drawJsonTarget() {
    return this.random.drawElement([this.drawNode(), this.mesh.gateway]);
  }

  drawAcceptance() {
    return this.random.drawElement(this.accepted.slice(this.random.drawElement([0, -20, -300])));
  }

  // A release is a statement and the committee members that can sign it.
  createRelease(committee = this.drawCommittee()) {
    const key = { committee: committee.name, epoch: committee.epoch, round: committee.nextRound++ };
    this.keys.push(key);
    return this.changeDigest({ members: committee.members, statement: key });
  }

  changeDigest({ members, statement }) {
    return { members, statement: { ...statement, headDigest: this.random.drawBytes().toString('base64') } };
  }

  signRelease({ members, statement }, signerCount = this.random.drawInteger(THRESHOLD, members.length)) {
    return { ...statement, signatures: this.random.drawSample(members, signerCount).map((member) => signStatement(member, statement)) };
  }

  createCertificate() {
    const release = this.createRelease();
    return this.signRelease(release, release.members.length);
  }

  sendCertificate(certificate) {
    const includeReceipt = this.random.drawInteger(1, REQUESTS_PER_RECEIPT) === 1;
    return this.mesh.callMethod(this.drawTarget(), 'Verify', { certificate, includeReceipt });
  }

  callUntilDecided(method, request, target) {
    return waitUntil(`an answer to ${method} ${JSON.stringify(request).slice(0, 100)}`, async () => {
      const { response } = await this.mesh.callMethod(target ?? (method === 'Verify' ? this.drawTarget() : this.drawJsonTarget()), method, request);
      return response && response.verdict !== 'VERDICT_HOLD';
    });
  }

  waitUntilServicesDecide(services = this.mesh.services) {
    return Promise.all(services.flatMap((service) => createArray(6, () => this.callUntilDecided('Verify', { certificate: this.createCertificate() }, service))));
  }

  probeCommittees(committees) {
    return Promise.all(committees.map((committee) => this.sendNewCertificate(committee, MEMBER_COUNT)));
  }

  probeSigner(publicKey) {
    return this.probeCommittees(this.committees.filter(({ members }) => members.some((member) => member.publicKey === publicKey)));
  }

  async sendNewCertificate(committee, signerCount) {
    const release = this.createRelease(committee);
    const { response } = await this.sendCertificate(this.signRelease(release, signerCount));
    if (response?.verdict === 'VERDICT_ACCEPT') this.accepted.push(release);
  }

  // With too few signatures, the refusal shows whether the mesh still has the acceptance.
  recheckAcceptance() {
    return this.sendCertificate(this.signRelease(this.drawAcceptance(), this.random.drawInteger(1, MEMBER_COUNT)));
  }

  sendCloneQuorum() {
    return this.sendNewCertificate(this.cloneCommittee);
  }

  async growQuorum() {
    const certificate = this.signRelease(this.createRelease(), MEMBER_COUNT);
    for (const count of [THRESHOLD - 1, MEMBER_COUNT, THRESHOLD - 1]) {
      await this.sendCertificate({ ...certificate, signatures: certificate.signatures.slice(0, count) });
    }
  }

  // Sends signatures of one digest under another, then a mix of valid, repeated, foreign and replayed ones.
  async sendForgery() {
    const release = this.random.drawElement([this.drawAcceptance(), this.createRelease()]);
    const { members, statement } = release;
    await this.sendCertificate({ ...this.signRelease(release), ...this.changeDigest(release).statement });
    const changes = [{ mesh: 'local' }, { committee: 'other' }, { epoch: statement.epoch + 1 }, { round: statement.round + 2 ** 32 }];
    const replayed = this.random.drawSample(members, THRESHOLD).map((member) => signStatement(member, { ...statement, ...this.random.drawElement(changes) }));
    const foreign = signStatement(this.signers.findLast((signer) => !members.includes(signer)), statement);
    const valid = this.signRelease(release, this.random.drawInteger(5, 9)).signatures;
    await this.sendCertificate({ ...statement, signatures: this.random.drawSample([...valid, ...valid, ...replayed, foreign]) });
  }

  sendMalformed() {
    const certificate = this.signRelease(this.changeDigest(this.drawAcceptance()));
    const [first] = certificate.signatures;
    const change = this.random.drawElement([
      { headDigest: 'AAAA' }, { signatures: [] }, { signatures: createArray(65, () => first) }, { committee: 'a b' }, { unknownField: 1 },
      { signatures: [...certificate.signatures, { ...first, signature: 'AAAA' }] }, { committee: 'a'.repeat(66000) },
    ]);
    return this.mesh.callMethod(this.drawJsonTarget(), 'Verify', { certificate: { ...certificate, ...change } }, { isMalformed: true });
  }

  sendUnknownEpoch() {
    const { members, statement } = this.changeDigest(this.drawAcceptance());
    return this.sendCertificate(this.signRelease({ members, statement: { ...statement, epoch: 99, round: 0 } }));
  }

  readRecord() {
    return this.mesh.callMethod(this.drawJsonTarget(), 'GetRecord', getDecisionKey(this.drawAcceptance().statement));
  }

  // Records the concatenated pages as one event. Returns null if a page failed.
  async readEvidence() {
    const start = performance.now();
    const evidence = [];
    let pageToken = '';
    do {
      const { response } = await this.mesh.callMethod(this.drawJsonTarget(), 'ListEvidence', { pageToken });
      if (!response) return null;
      if (response.restarted) evidence.length = 0;
      evidence.push(...response.evidence.splice(0));
      pageToken = response.nextPageToken;
    } while (pageToken);
    return this.mesh.recordEvent('evidenceList', { start, end: performance.now(), evidence }).evidence;
  }

  readRevocations() {
    return this.mesh.callMethod(this.drawJsonTarget(), 'ListEvidence', { listRevocations: true });
  }

  waitForStoredEvidence() {
    return waitUntil('all evidence to be stored', async () => (await this.readEvidence())?.every(({ state }) => state === 'EVIDENCE_STATE_STORED'));
  }

  // Owners that differ in what they know of a signer also differ in which of its signatures they check.
  prependForgeries(certificate) {
    const [{ signature }, ...others] = certificate.signatures;
    return { ...certificate, signatures: [...others.map(({ publicKey }) => ({ publicKey, signature })), ...certificate.signatures] };
  }

  // Uses a signer in all its committees as soon as a response shows it as quarantined.
  async sendConflict(conflict) {
    const certificate = this.random.drawElement([conflict, this.prependForgeries(conflict)]);
    this.contested.push(certificate);
    const { response } = await this.sendCertificate(certificate);
    const quarantined = response?.signers.filter((signer) => signer.status === 'SIGNER_STATUS_QUARANTINED') ?? [];
    await Promise.all(this.random.drawSample(quarantined, 2).map((signer) => this.probeSigner(signer.publicKey)));
  }

  raceConflicts() {
    const release = this.createRelease();
    const certificates = createArray(this.random.drawElement([2, 2, 3]), () => this.signRelease(this.changeDigest(release), THRESHOLD + 1));
    return Promise.all(certificates.map((certificate) => this.sendConflict(certificate)));
  }

  contradictAcceptance() {
    return this.sendConflict(this.signRelease(this.changeDigest(this.drawAcceptance()), THRESHOLD + 1));
  }

  // Gets epochs, acceptances, evidence and a revocation that no earlier backup has.
  async acceptAfterBackup() {
    const firstIndex = this.accepted.length;
    await this.registerCommittees();
    this.releasesAfterBackup = this.accepted.slice(firstIndex);
    await this.contradictAcceptance();
    await this.revokeLineage(this.drawCommittee());
  }

  // Submits a second digest for releases of acceptAfterBackup, on every path, until action ends.
  async runWithConflicts(action) {
    let isRunning = true;
    const certificates = this.random.drawSample(this.releasesAfterBackup, 8).map((release) => this.signRelease(this.changeDigest(release), MEMBER_COUNT));
    this.contested.push(...certificates);
    await Promise.all([action().finally(() => { isRunning = false; }), ...certificates.map(async (certificate) => {
      while (isRunning) await Promise.all([this.sendCertificate(certificate), sleep(100)]);
      await this.callUntilDecided('Verify', { certificate });
    })]);
  }

  async sendMinorityConflict() {
    const release = this.createRelease();
    await this.sendConflict(this.signRelease(this.changeDigest(release), 1));
    await this.sendConflict(this.signRelease(release));
  }

  async lowerWeight() {
    if (this.openUpdateCount === MAX_CONCURRENT_UPDATES) return;
    this.openUpdateCount++;
    await this[this.random.drawElement(UPDATES)](this.drawCommittee());
    this.openUpdateCount--;
  }

  async addLateParent(committee) {
    const [child, parent] = this.random.drawSample(committee.members, 2);
    await this.mesh.applyRegistry([{ lineage: { id: `${child.id}/machine`, parents: [`${parent.id}/machine`] } }]);
    await this.probeSigner(child.publicKey);
  }

  // Revokes a member's key, machine or image.
  async revokeLineage(committee) {
    const signer = this.random.drawElement(committee.members);
    const id = this.random.drawElement(signer.ancestors);
    await this.mesh.applyRegistry([{ revoke: { signer: id } }]);
    this.revocations.push({ id, signer, committee });
    await this.probeSigner(signer.publicKey);
  }

  async sealRounds(committee) {
    const release = this.createRelease(committee);
    const range = { committee: committee.name, epoch: committee.epoch, throughRound: release.statement.round };
    const certificate = this.signRelease(release, MEMBER_COUNT);
    await this.mesh.applyRegistry([{ seal: range }, { prune: range }].slice(0, this.random.drawElement([1, 1, 2])));
    await Promise.all([this.sendCertificate(certificate), this.sendCertificate(certificate), this.sendNewCertificate(committee)]);
  }

  // Valid certificates without faults, between two readings of the message counters.
  async runHealthyPhase() {
    await this.registerCloneCommittee();
    await this.registerCommittees();
    this.mesh.phase = 'healthy';
    await this.mesh.waitUntilReady(this.mesh.nodes);
    await runConcurrently(8, createArray(400), () => this.sendNewCertificate(this.drawCommittee(), MEMBER_COUNT));
    await this.mesh.waitUntilReady(this.mesh.nodes);
  }

  // Runs each action at least once, however short the fault phase is.
  async runScriptedPhase() {
    this.mesh.phase = 'scripted';
    await this.sendNewCertificate(this.cloneCommittee, this.cloneCommittee.members.length);
    for (const update of new Set(UPDATES)) await this[update](this.drawCommittee());
    for (const action of new Set(ACTIONS)) await this[action]();
  }

  // Conflicting certificates on one key, while the same client submits other keys.
  async runSprayPhase(sprayCount) {
    const release = this.createRelease();
    await this.registerCommittees();
    const certificates = createArray(sprayCount, () => this.signRelease(this.changeDigest(release), THRESHOLD));
    this.contested.push(...certificates.slice(0, 10));
    this.mesh.phase = 'spray';
    const sendSprayed = (certificate) => this.mesh.callMethod(this.drawTarget(), 'Verify', { certificate }, { isSprayed: true });
    await runConcurrently(32, [...certificates.entries()], ([index, certificate]) => Promise.all([sendSprayed(certificate), index % 20 === 0 && this.sendNewCertificate()]));
  }

  // Starts actionRate actions a second, open loop, until signal aborts.
  async runFaultPhase(actionRate, signal) {
    this.mesh.phase = 'faults';
    const recordFailure = (error) => this.mesh.recordEvent('failure', { message: error.stack });
    const registerRepeatedly = async () => {
      while (!signal.aborted) await Promise.all([this.registerCommittees(), sleep(500)]);
    };
    const tasks = [registerRepeatedly().catch(recordFailure)];
    while (!signal.aborted) {
      tasks.push(this[this.random.drawElement(ACTIONS)]().catch(recordFailure));
      await sleep(1000 / actionRate);
    }
    await Promise.all(tasks);
  }

  // Decides every conflict, reads every key back, and sends the same certificates to all verifiers and services.
  async runFinalPhase() {
    this.mesh.phase = 'final';
    const probes = this.revocations.map(({ committee }) => this.signRelease(this.createRelease(committee), MEMBER_COUNT));
    await runConcurrently(8, this.keys, (key) => this.callUntilDecided('GetRecord', key));
    const rechecks = this.random.drawSample(this.accepted, 15).map((release) => this.signRelease(release));
    await runConcurrently(8, [...this.contested, ...probes, ...rechecks], (certificate) => this.callUntilDecided('Verify', { certificate }));
    await this.callUntilDecided('ListEvidence', { listRevocations: true });
    await this.waitForStoredEvidence();
    this.mesh.phase = 'agreement';
    for (const certificate of [...this.random.drawSample(this.contested, 15), ...rechecks]) {
      await Promise.all([...this.mesh.nodes, ...this.mesh.services].map((target) => this.callUntilDecided('Verify', { certificate }, target)));
    }
    await this.waitForStoredEvidence();
  }
}
