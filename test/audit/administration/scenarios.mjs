// Each scenario runs an administrative procedure during faults. It gets a group's owners in random order, and starts with all nodes ready.
import { execFile } from 'node:child_process';
import fs from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import { Client } from '../client.mjs';
import { replaceDirectory } from '../faults.mjs';
import { waitUntil } from '../mesh.mjs';
import { isAccepted, isRefused } from '../model.mjs';
import { createArray } from '../random.mjs';
import { startRelay, stopProcess } from '../services.mjs';

export const SCENARIOS = ['rotateAuthorityAndSwapMajority', 'interruptAuthorityRotation', 'rotateCaDuringRestarts', 'replaceNodeDuringRefill', 'growDuringFaults'];
const EXIT_SUPERSEDED = 78;
const FIRST_ADDED_OWNER = 5000000;
const ADDED_HOST = '127.0.0.2';

function copyAtomically(source, destination) {
  fs.copyFileSync(source, `${destination}.new`);
  fs.renameSync(`${destination}.new`, destination);
}

export class Scenarios {
  replacedIds = [];

  constructor(mesh, faults, workload, revocations, backup, random) {
    Object.assign(this, { mesh, faults, workload, revocations, backup, random });
  }

  // The manual says to repeat a command that a fault has interrupted.
  async #runUntilSuccess(command) {
    let lastError;
    await waitUntil(command.join(' '), () => this.mesh.runCommand(command).then(() => true, (error) => { lastError = error; }))
      .catch((error) => { throw new Error(`${error.message}: ${lastError.stderr}`); });
  }

  #getRotationCommand() {
    return ['authority', 'rotate', '--recovery-key', `${this.mesh.directory}/recovery-key.pem`, '--timeout', '5s'];
  }

  // Returns a function that must fail to seal an epoch with today's admin/. The checker also reports a seal that takes effect later.
  async #copyAdminDirectory() {
    const directory = `${this.mesh.directory}-copy-${this.workload.idCount++}`;
    await waitUntil('a copy of admin/', () => replaceDirectory(`${this.mesh.directory}/admin`, `${directory}/admin`).then(() => true, () => false));
    return async () => {
      const { name, epoch } = this.workload.drawCommittee();
      fs.writeFileSync(`${directory}/seal.jsonl`, JSON.stringify({ seal: { committee: name, epoch, throughRound: 1e9 } }));
      const command = ['registry', 'apply', '--yes', '--timeout', '2s', '--directory', directory, `${directory}/seal.jsonl`];
      const { code, stderr } = await promisify(execFile)(this.mesh.binary, command).catch((error) => error);
      if (code !== 2) throw new Error(`registry apply with a replaced authority key exited with ${code ?? 0}, expected 2`);
      this.mesh.recordEvent('replacedKey', { stderr });
    };
  }

  // Two owners of group 0 miss the rotation, two lose it with their disks, and the others are paused.
  async rotateAuthorityAndSwapMajority() {
    const { mesh, faults } = this;
    const group = this.random.drawSample(mesh.groups[0]);
    const requireOldKeyFails = await this.#copyAdminDirectory();
    const revoke = await this.revocations.prepareRevocation();
    await faults.snapshotDisks(group.slice(2));
    await mesh.stopNodes(group.slice(0, 2));
    await Promise.all([this.#runUntilSuccess(this.#getRotationCommand()), revoke()]);
    await mesh.stopNodes(group.slice(2, 4));
    await Promise.all(group.slice(2, 4).map((node) => faults.rollBackDisk(node.dataDirectory)));
    await faults.runWhilePaused(group.slice(4), () => {
      mesh.startNodes(group.slice(0, 4));
      return sleep(500).then(requireOldKeyFails);
    });
    await requireOldKeyFails();
    await mesh.waitUntilReady(mesh.nodes);
    await requireOldKeyFails();
  }

  // The command is killed, and then all of group 0 while the command runs again.
  async interruptAuthorityRotation() {
    const { mesh, faults } = this;
    const group = this.random.drawSample(mesh.groups[0]);
    const requireOldKeyFails = await this.#copyAdminDirectory();
    const revoke = await this.revocations.prepareRevocation();
    const revocation = revoke();
    await this.#killCommand(this.#getRotationCommand(), () => faults.sleepUpTo(400));
    await Promise.all([
      this.#runUntilSuccess(this.#getRotationCommand()), revocation,
      faults.sleepUpTo(400).then(() => faults.restartNodes(group, group.slice(0, 2), 500)),
    ]);
    await requireOldKeyFails();
  }

  async #killCommand(command, waitForKill) {
    const result = this.mesh.runCommand(command);
    await Promise.all([result.catch(() => {}), waitForKill().finally(() => result.child.kill('SIGKILL'))]);
  }

  // Two owners restart on stale disks before each step. An identity with tickets is not renewed, and must get no verdict afterwards.
  async rotateCaDuringRestarts(group) {
    const { mesh, faults, workload } = this;
    const oldIdentity = `${mesh.directory}/old-service`;
    await mesh.runCommand(['identity', 'issue', 'old-service', '--output', oldIdentity]);
    const relays = ['direct', 'coordinated'].map((path) => startRelay(mesh, mesh.relayBinary, path, oldIdentity));
    await workload.waitUntilServicesDecide(relays);
    const caPath = `${mesh.directory}/admin/ca.pem`;
    const directories = [`${mesh.directory}/client`, this.backup.clientDirectory, ...mesh.nodes.map((node) => node.directory)];
    const steps = [['ca', 'add'], ['ca', 'activate'], ['identity', 'renew'], ['identity', 'renew', ...directories.slice(0, 2)], ['ca', 'retire', '--yes']];
    for (const command of steps) {
      const revoke = await this.revocations.prepareRevocation();
      const nodes = this.random.drawSample(group, 2);
      await Promise.all([faults.restartNodes(nodes, nodes, 1000), this.#runUntilSuccess(command), revoke()]);
      for (const directory of [...directories, ...(command === steps[0] ? [oldIdentity] : [])]) copyAtomically(caPath, `${directory}/ca.pem`);
      mesh.client = new Client(`${mesh.directory}/client`);
      await mesh.waitUntilReady(mesh.nodes);
    }
    this.receiptCaPath = `${mesh.directory}/client/receipt-ca.pem`;
    copyAtomically(`${mesh.directory}/admin/receipt-ca.pem`, this.receiptCaPath);
    const countVerdicts = async () => (await Promise.all(relays.flatMap((relay) => createArray(5, () => relay.sendCall('Verify', { certificate: this.#createUnrecordedCertificate() })))))
      .filter((call) => isAccepted(call) || isRefused(call)).length;
    await waitUntil('the nodes to close the connections of the retired CA', async () => (await countVerdicts()) === 0);
    await faults.restartNodes(mesh.nodes, [], 100);
    await mesh.waitUntilReady(mesh.nodes);
    const verdictCount = (await countVerdicts()) + (await countVerdicts());
    if (verdictCount > 0) throw new Error(`an identity of the retired CA got ${verdictCount} verdicts after a restart, expected none`);
    await Promise.all(relays.map(({ child }) => stopProcess(child)));
  }

  // The checker does not see these calls, so it must not read their keys.
  #createUnrecordedCertificate() {
    const certificate = this.workload.createCertificate();
    this.workload.keys.pop();
    return certificate;
  }

  // A node is revoked while a peer refills, and an authority rotation follows. Its old machine then runs at its
  // address while two owners are paused, so any acceptance would count the revoked key.
  async replaceNodeDuringRefill([node, refilled, ...others]) {
    const { mesh, faults } = this;
    const oldMachine = `${mesh.directory}-old-machine`;
    const revoke = await this.revocations.prepareRevocation();
    await mesh.stopNodes([node, refilled]);
    await replaceDirectory(node.directory, `${oldMachine}/nodes/${node.id}`);
    await replaceDirectory(mesh.getAnchorDirectory(node), mesh.getAnchorDirectory(node, oldMachine));
    await faults.eraseDisk(refilled.dataDirectory);
    mesh.startNodes([refilled]);
    await Promise.all([this.#runUntilSuccess(['identity', 'revoke', node.id, '--force']), revoke()]);
    await this.#runUntilSuccess(this.#getRotationCommand());
    await mesh.waitUntilReady([refilled]);
    await faults.runWhilePaused(others.slice(0, 2), () => Promise.all([mesh.runUntilExit(node, oldMachine, EXIT_SUPERSEDED), sleep(3000)]));
    await this.#runUntilSuccess(['topology', 'replace', node.id]);
    await replaceDirectory(`${oldMachine}/nodes/${node.id}/data.snapshot`, `${node.dataDirectory}.snapshot`);
    node.directoryBeforeGrowth = undefined;
    this.replacedIds.push(node.id);
    mesh.startNodes([node]);
  }

  // Only groups of five grow. The command is killed three times, and each time two owners of every group restart, one of them on a stale disk.
  async growDuringFaults() {
    const { mesh, faults } = this;
    if (mesh.groupSize !== 5) return;
    for (const node of mesh.nodes) {
      node.directoryBeforeGrowth = `${mesh.directory}-before-growth/${node.id}`;
      fs.mkdirSync(node.directoryBeforeGrowth, { recursive: true });
      for (const name of ['cert.pem', 'key.pem']) fs.copyFileSync(`${node.directory}/${name}`, `${node.directoryBeforeGrowth}/${name}`);
      fs.symlinkSync(`${node.directory}/ca.pem`, `${node.directoryBeforeGrowth}/ca.pem`);
    }
    fs.writeFileSync(`${mesh.directory}/new-hosts.txt`, `${ADDED_HOST}\n`);
    const command = ['topology', 'grow', '--hosts', `${mesh.directory}/new-hosts.txt`];
    const growth = mesh.recordEvent('growth', {});
    const addedNodes = mesh.groups.map((_, index) => mesh.describeNode(`node-${FIRST_ADDED_OWNER + index}`));
    await this.#killCommand(command, () => waitUntil('the added directories', () => addedNodes.every((node) => fs.existsSync(`${node.directory}/config.json`))).then(() => sleep(1000)));
    const initialGroups = mesh.groups.map((group) => [...group]);
    addedNodes.forEach((node, index) => {
      mesh.setEndpoint(node, JSON.parse(fs.readFileSync(`${node.directory}/config.json`)).listen.api);
      mesh.groups[index].push(node);
      mesh.nodes.push(node);
    });
    mesh.startNodes(addedNodes);
    for (let killCount = 0; killCount < 3; killCount++) {
      const revoke = await this.revocations.prepareRevocation();
      await Promise.all([revoke(), this.#killCommand(command, async () => {
        await faults.sleepUpTo(1500);
        await Promise.all(initialGroups.map((group) => this.random.drawSample(group, 2)).map((nodes) => faults.restartNodes(nodes, nodes.slice(1), 500)));
        await mesh.waitUntilReady(initialGroups.flat());
        await faults.sleepUpTo(1500);
      })]);
    }
    await this.#runUntilSuccess(command);
    growth.end = performance.now();
    await faults.snapshotDisks(addedNodes);
  }
}
