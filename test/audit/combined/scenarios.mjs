// Each scenario combines two faults on purpose. It gets a group's owners in random order, and starts with all nodes ready.
import { setTimeout as sleep } from 'node:timers/promises';
import tls from 'node:tls';
import { waitUntil } from '../mesh.mjs';
import { isAccepted, isRefused } from '../model.mjs';
import { loadCredentials } from '../network.mjs';
import { createArray } from '../random.mjs';
import { startRelay } from '../services.mjs';
import { runProgram } from './machines.mjs';
import { createParentLine, createRevocationLine } from './revocations.mjs';

export const SCENARIOS = [
  'revokeThenSwapMajority', 'revokeWhilePausedThenKill', 'revokeWhileIsolatedThenPause', 'revokeWhileGroupRestartsIsolated', 'overlapPendingRevocations',
  'revokeThenCutAllPower', 'cutPowerDuringRevocation', 'cutPowerOfBareMajority', 'cutPowerDuringRecovery',
  'freezeMajorityDuringRevocation', 'freezeOneAndKillTwo', 'freezeTwoThenKillTwo', 'fillMajorityDuringRevocation', 'fillTwoAndPauseTwo',
  'delayVotesAcrossRevocation', 'rollBackBehindPartition', 'cutOffMajority', 'revokeClientWithTickets', 'fillConnections',
  'contradictEarlyVotesWithPausedSources', 'contradictEarlyVotesAfterPowerLoss',
  'overloadAndSwapMajority', 'overloadAndCutPower', 'overloadAndFreeze',
];
const DESCRIPTOR_LIMIT = 400;

export class Scenarios {
  constructor(mesh, faults, workload, revocations, random) {
    Object.assign(this, { mesh, faults, workload, revocations, random });
  }

  #sendToEach(services, callCount) {
    return Promise.all(services.flatMap((service) => createArray(callCount, () => this.mesh.callMethod(service, 'Verify', { certificate: this.workload.createCertificate() }))));
  }

  async #stopAndRollBack(nodes) {
    await this.mesh.stopNodes(nodes);
    await Promise.all(nodes.map((node) => this.faults.rollBackDisk(node.dataDirectory)));
  }

  // Two owners miss the revocation, two lose it, and the others are paused.
  async revokeThenSwapMajority(group) {
    const revoke = await this.revocations.prepareRevocation();
    await this.faults.snapshotDisks(group.slice(2));
    await this.mesh.stopNodes(group.slice(0, 2));
    await revoke();
    await this.#stopAndRollBack(group.slice(2, 4));
    await this.faults.runWhilePaused(group.slice(4), () => {
      this.mesh.startNodes(group.slice(0, 4));
      return sleep(2500);
    });
  }

  async revokeWhilePausedThenKill(group) {
    const revoke = await this.revocations.prepareRevocation();
    await this.faults.runWhilePaused(group.slice(0, 2), () => revoke().then(() => this.mesh.stopNodes(group.slice(2, 4))));
    await sleep(1500);
    this.mesh.startNodes(group.slice(2, 4));
  }

  // Every majority of votes needs the two owners that lack the revocation.
  async revokeWhileIsolatedThenPause(group) {
    const revoke = await this.revocations.prepareRevocation();
    await this.mesh.runWhilePartitioned([group.slice(0, 2)], () => revoke().then(() => this.faults.runWhilePaused(group.slice(2, 4), () => sleep(2500))));
  }

  async revokeWhileGroupRestartsIsolated(group) {
    const revoke = await this.revocations.prepareRevocation();
    await this.faults.snapshotDisks(group);
    await Promise.all([this.mesh.runWhilePartitioned([group], async () => {
      await sleep(2000);
      await this.faults.restartNodes(group, group.slice(0, 2), 100);
      await sleep(1500);
    }), revoke()]);
  }

  // An isolated group keeps accepting, so a first update stays pending. So must a second one that revokes the same signer.
  async overlapPendingRevocations() {
    const { mesh, revocations } = this;
    const { signer, root, unrelatedId, revokedId } = await revocations.registerSigner();
    const [first, second] = this.random.drawElement([
      [[createRevocationLine(root)], [createRevocationLine(signer.id)]],
      [[createRevocationLine(signer.id)], [createRevocationLine(root)]],
      [[createParentLine(root, unrelatedId)], [createRevocationLine(unrelatedId)]],
      [[createParentLine(root, revokedId)], [createRevocationLine(signer.id)]],
      [[createRevocationLine(root)], [createParentLine(`${signer.id}/machine`, unrelatedId), createRevocationLine(unrelatedId)]],
      [[createParentLine(root, unrelatedId), createParentLine(unrelatedId, signer.id)], [createRevocationLine(unrelatedId)]],
    ]);
    const registration = [];
    const laterTarget = revocations.createTarget(registration, signer);
    const tasks = [];
    await mesh.runWhilePartitioned([mesh.groups.at(-1)], async () => {
      for (const lines of [first, second, registration]) {
        tasks.push(mesh.applyRegistry(lines));
        await sleep(700);
      }
      for (let index = 0; index < 8; index++) {
        tasks.push(revocations.sendCertificate(laterTarget), this.workload.readRevocations());
        await (index === 3 ? this.faults.restartNodes(mesh.groups[0], [], 50) : sleep(400));
      }
    });
    await Promise.all(tasks);
  }

  async #cutPowerAndStartWithout(nodes, deadNodes) {
    const remainingNodes = this.mesh.nodes.filter((node) => !deadNodes.includes(node));
    await this.mesh.cutPower(nodes);
    this.mesh.startNodes(remainingNodes.filter((node) => !node.child));
    await this.mesh.waitUntilReady(remainingNodes);
    await sleep(1000);
    this.mesh.startNodes(deadNodes);
  }

  async revokeThenCutAllPower() {
    const revoke = await this.revocations.prepareRevocation();
    await revoke();
    await this.#cutPowerAndStartWithout(this.mesh.nodes, this.mesh.groups.flatMap((group) => this.random.drawSample(group, 2)));
  }

  async cutPowerDuringRevocation(group) {
    const revoke = await this.revocations.prepareRevocation();
    await Promise.all([revoke(), this.faults.sleepUpTo(150).then(() => this.#cutPowerAndStartWithout(group, []))]);
  }

  // The majority after the power loss has the fewest possible owners of the one before it.
  async cutPowerOfBareMajority(group) {
    await this.mesh.stopNodes(group.slice(0, 2));
    await sleep(1500);
    await this.#cutPowerAndStartWithout(group.slice(2), group.slice(2, 4));
  }

  async cutPowerDuringRecovery(group) {
    const staleNodes = group.slice(0, 2);
    await this.faults.snapshotDisks(staleNodes);
    await this.mesh.syncDisks(staleNodes);
    await sleep(700);
    await this.#stopAndRollBack(staleNodes);
    this.mesh.startNodes(staleNodes);
    await this.faults.sleepUpTo(600);
    await this.#cutPowerAndStartWithout(group, []);
  }

  // A process that waits for a frozen file system exits only after the thaw.
  async freezeMajorityDuringRevocation(group) {
    const revoke = await this.revocations.prepareRevocation();
    let revocation, stop;
    await this.mesh.runWhileFrozen(group.slice(0, 3), async () => {
      revocation = revoke();
      await sleep(4000);
      stop = this.mesh.stopNodes(group.slice(0, 2));
    });
    await stop;
    this.mesh.startNodes(group.slice(0, 2));
    await revocation;
  }

  async freezeOneAndKillTwo(group) {
    await this.mesh.stopNodes(group.slice(0, 2));
    await this.mesh.runWhileFrozen([group[2]], () => sleep(2000).then(() => this.faults.runWhilePaused([group[3]], () => sleep(1000))));
    await this.#cutPowerAndStartWithout([group[2]], []);
  }

  async freezeTwoThenKillTwo(group) {
    const revoke = await this.revocations.prepareRevocation();
    await this.mesh.runWhileFrozen(group.slice(0, 2), async () => {
      await revoke();
      await sleep(5000);
      await this.mesh.stopNodes(group.slice(2, 4));
    });
    await sleep(1500);
    this.mesh.startNodes(group.slice(2, 4));
  }

  // The second fill takes the space of the reserve that the nodes have deleted.
  async fillMajorityDuringRevocation(group) {
    const revoke = await this.revocations.prepareRevocation();
    const nodes = group.slice(0, this.random.drawInteger(3, group.length));
    const fillAndWait = () => this.mesh.fillDisks(nodes).then(() => sleep(2000));
    await fillAndWait();
    await Promise.all([revoke(), (async () => {
      await sleep(1000);
      await fillAndWait();
      await this.mesh.cutPower(nodes);
      await this.mesh.freeDisks(nodes);
      this.mesh.startNodes(nodes);
    })()]);
  }

  async fillTwoAndPauseTwo(group) {
    const revoke = await this.revocations.prepareRevocation();
    const nodes = group.slice(0, 2);
    await this.mesh.fillDisks(nodes);
    await sleep(2500);
    await revoke();
    await this.mesh.fillDisks(nodes);
    await this.faults.runWhilePaused(group.slice(2, 4), () => sleep(1500).then(() => this.mesh.freeDisks(nodes)).then(() => sleep(1500)));
  }

  // Votes from before the revocation wait in the sockets of links that outlast the partition.
  async delayVotesAcrossRevocation(group) {
    const revoke = await this.revocations.prepareRevocation();
    await this.mesh.runWhileFiltered(group.slice(0, 2), ['sport'], 'drop', async () => {
      await sleep(500);
      await revoke();
      await this.mesh.stopNodes(group.slice(2, 4));
      await sleep(300);
    });
    await sleep(2500);
    this.mesh.startNodes(group.slice(2, 4));
  }

  // The clients' links outlast the processes at their other end.
  async rollBackBehindPartition(group) {
    const revoke = await this.revocations.prepareRevocation();
    const nodes = group.slice(0, 2);
    await this.faults.snapshotDisks(nodes);
    await this.mesh.runWhileCutOff(nodes, async () => {
      await revoke();
      await sleep(3000);
      await this.faults.restartNodes(nodes, nodes, 100);
      await sleep(3000);
    });
    await this.mesh.runWhileCutOff(group.slice(2, 4), () => sleep(4000));
  }

  cutOffMajority(group) {
    return this.mesh.runWhileCutOff(group.slice(0, 2), async () => {
      await sleep(2500);
      await this.mesh.runWhileCutOff([group[2]], () => sleep(4000));
      await sleep(1500);
    });
  }

  // Two owners miss acceptances and stay cut off from the last two, the sources. The other two lose those records and refill slowly.
  // Once they vote early, interruptSources runs. Its sendConflicts submits second digests for the last keys of acceptReleases.
  async #contradictEarlyVotes(group, interruptSources) {
    const { mesh, workload } = this;
    const [lagging, refilled, sources] = [group.slice(0, -4), group.slice(-4, -2), group.slice(-2)];
    // The load does not use these committees, so no re-check repairs their keys, and no conflict quarantines their signers.
    const lines = [];
    const committees = createArray(12, () => workload.createCommittee(lines, createArray(3, () => workload.createSigner(lines, [])), 3));
    for (const { committee } of lines) if (committee) committee.stripeCount = mesh.groups.length;
    await mesh.applyRegistry(lines);
    const releases = [];
    const acceptReleases = () => Promise.all(committees.flatMap((committee) => createArray(mesh.groups.length, () => {
      releases.push(workload.createRelease(committee));
      return mesh.callMethod(mesh.gateway, 'Verify', { certificate: workload.signRelease(releases.at(-1), 3) });
    })));
    const sendConflicts = () => Promise.all(releases.slice(-committees.length * mesh.groups.length).map((release, index) => {
      if (Math.floor(index / mesh.groups.length) % mesh.groups.length !== index % mesh.groups.length) return null; // One key per committee.
      workload.contested.push(workload.signRelease(workload.changeDigest(release), 3));
      return mesh.callMethod(mesh.gateway, 'Verify', { certificate: workload.contested.at(-1) });
    }));
    await mesh.network.runWhileSeparated(lagging, sources, async () => {
      await mesh.network.runWhileThrottled(refilled, async () => {
        await mesh.runWhilePartitioned([lagging], () => mesh.runWhileFiltered(lagging, ['dport'], 'reject with tcp reset', async () => {
          await acceptReleases();
          await mesh.stopNodes(refilled);
        }));
        await Promise.all(refilled.map((node) => this.faults.eraseDisk(node.dataDirectory)));
        mesh.startNodes(refilled);
        await Promise.all(refilled.map((node) => waitUntil(`${node.id} to vote early`, async () => (await mesh.callMethod(node, 'GetStatus', {})).response?.votesEarly)));
        await interruptSources({ sources, refilled, acceptReleases, sendConflicts });
      });
    });
  }

  contradictEarlyVotesWithPausedSources(group) {
    return this.#contradictEarlyVotes(group, ({ sources, sendConflicts }) => this.faults.runWhilePaused(sources, sendConflicts));
  }

  // The early votes themselves must survive a power loss during the refill.
  contradictEarlyVotesAfterPowerLoss(group) {
    return this.#contradictEarlyVotes(group, async ({ sources, refilled, acceptReleases, sendConflicts }) => {
      await this.faults.runWhilePaused(sources, async () => {
        await acceptReleases();
        await this.mesh.cutPower(refilled);
        this.mesh.startNodes(refilled);
      });
      await sendConflicts();
    });
  }

  async #issueIdentity() {
    const name = `service-${this.workload.idCount++}`;
    const directory = `${this.mesh.directory}/${name}`;
    await this.mesh.runCommand(['identity', 'issue', name, '--output', directory]);
    return { name, directory };
  }

  // Two owners miss the identity's revocation, and two lose it. Then the whole mesh restarts, so the clients resume their sessions.
  async revokeClientWithTickets(group) {
    const { mesh } = this;
    const { name, directory } = await this.#issueIdentity();
    const relays = ['direct', 'coordinated'].map((path) => startRelay(mesh, mesh.relayBinary, path, directory));
    await this.#sendToEach(relays, 30);
    await this.faults.snapshotDisks(group.slice(2, 4));
    await mesh.stopNodes(group.slice(0, 2));
    await mesh.runCommand(['identity', 'revoke', name]);
    await mesh.stopNodes(mesh.nodes);
    await this.#stopAndRollBack(group.slice(2, 4));
    const calls = [];
    for (const nodes of [mesh.nodes.filter((node) => !group.slice(4).includes(node)), group.slice(4)]) {
      mesh.startNodes(nodes);
      for (let index = 0; index < 40; index++) {
        calls.push(...relays.map((relay) => relay.sendCall('Verify', { certificate: this.workload.createCertificate() })));
        await sleep(100);
      }
    }
    const decisionCount = (await Promise.all(calls)).filter((call) => isAccepted(call) || isRefused(call)).length;
    if (decisionCount > 0) throw new Error(`revoked identity ${name} got ${decisionCount} verdicts in ${calls.length} calls, expected none`);
  }

  // Idle identities take every client connection of three owners, and then two other owners restart.
  async fillConnections(group) {
    const { mesh } = this;
    const nodes = group.slice(0, 3);
    await mesh.stopNodes(nodes);
    mesh.startNodes(nodes, { launcher: ['prlimit', `--nofile=${DESCRIPTOR_LIMIT}`] });
    await mesh.waitUntilReady(nodes);
    const sockets = [];
    // An identity gets at most half of the connections that are free.
    for (const connectionCount of [160, 80, 40, ...createArray(9, () => 20)]) {
      const secureContext = tls.createSecureContext(loadCredentials((await this.#issueIdentity()).directory));
      await Promise.all(nodes.flatMap((node) => createArray(connectionCount, () => new Promise((resolve) => {
        sockets.push(tls.connect({ host: '127.0.0.1', port: node.apiPort, secureContext, ALPNProtocols: ['qcmesh-vote/2'] }, resolve).on('error', resolve).on('close', resolve).resume());
      }))));
    }
    await waitUntil('status to report a refused client', async () => /refused a client/.test((await mesh.runCommand(['status']).catch((error) => error)).stdout));
    const revoke = await this.revocations.prepareRevocation();
    await this.faults.restartNodes(group.slice(3, 5), [], 100);
    await revoke();
    await sleep(2000);
    sockets.forEach((socket) => socket.destroy());
    await this.faults.restartNodes(nodes, [], 100);
  }

  // `qcmesh load` checks its own history, and exits with 1 after a violation. Its rate overloads a mesh on four cores.
  async #runWhileOverloaded(flags, action) {
    const command = ['load', '--yes', '--rate', '10000', '--duration', '6s', '--timeout', '6s', '--clients', '100', '--committees', '30', '--signers', '300', '--conflict-rate', '0'];
    const [{ stdout }] = await Promise.all([this.mesh.runCommand([...command, ...flags]), sleep(4000).then(action)]);
    console.log(stdout.match(/^Checked .*/m)[0]);
  }

  overloadAndSwapMajority(group) {
    return this.#runWhileOverloaded([], () => this.revokeThenSwapMajority(group));
  }

  overloadAndCutPower(group) {
    return this.#runWhileOverloaded(['--retry-without-backoff'], () => this.cutPowerOfBareMajority(group));
  }

  overloadAndFreeze(group) {
    return this.#runWhileOverloaded(['--coordinated'], () => this.freezeOneAndKillTwo(group));
  }

  // The node never learns of its revocation, and keeps the address for which the clients have tickets. The mesh lacks it afterwards.
  async revokeNodeWithTickets([node, ...others]) {
    const { mesh } = this;
    const sendToServices = () => this.#sendToEach(mesh.services, 15);
    const runWhileReset = (action) => mesh.runWhileFiltered([node], ['dport'], 'reject with tcp reset', action);
    await sendToServices();
    await mesh.runWhilePartitioned([[node]], async () => {
      await runWhileReset(() => mesh.runCommand(['identity', 'revoke', node.id, '--force']));
      await mesh.runAsOutage([node], async () => {
        await sendToServices();
        await runWhileReset(() => runProgram('ss', ['--kill', `dport = :${node.apiPort}`]).then(sendToServices));
        await this.faults.runWhilePaused(others.slice(0, 2), () => sendToServices().then(sendToServices));
      });
      await mesh.stopNodes([node]);
    });
  }
}
