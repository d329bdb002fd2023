// Fault scenarios. Each makes at most two disks of a group stale, and the next
// one starts only when all nodes are ready, so a run stays within the bound.
import fs from 'node:fs/promises';
import { setTimeout as sleep } from 'node:timers/promises';

const GROUP_SCENARIOS = [
  'killMinority', 'pauseMinority', 'isolateMinority', 'killMajority', 'pauseMajority', 'splitGroup',
  'interruptRecovery', 'replaceQuorumDisks', 'recoverWithPausedPeers', 'halveGroup', 'loseSiteWithPower',
];
const DISK_FAULTS = ['rollBackDisk', 'eraseDisk', 'corruptDisk', 'eraseAnchor'];

export async function replaceDirectory(source, destination) {
  await fs.rm(destination, { recursive: true, force: true });
  await fs.cp(source, destination, { recursive: true });
}

export class Faults {
  constructor(mesh, random) {
    Object.assign(this, { mesh, random });
  }

  // mistakes are further steps. Each runs at least once, if necessary after the deadline.
  async injectFaults(deadline, mistakes) {
    const { mesh, random } = this;
    await this.snapshotDisks(mesh.nodes);
    const injectInGroups = () => Promise.all(random.drawSample(mesh.groups, random.drawInteger(1, mesh.groups.length))
      .map((group) => this.injectGroupFault(group)));
    const steps = [
      injectInGroups, injectInGroups, injectInGroups, injectInGroups,
      () => this.runScenario('isolateGroup', random.drawElement(mesh.groups)),
      () => this.runScenario('killRegistryGroup', mesh.groups[0]),
      () => this.runScenario('restartMesh', mesh.nodes),
    ];
    const remainingMistakes = new Set(mistakes);
    const runStep = async (step) => {
      remainingMistakes.delete(step);
      await step();
      await mesh.waitUntilReady(mesh.nodes);
      await this.sleepUpTo(1000);
    };
    for (let queue = [], passCount = 0; performance.now() < deadline;) {
      // The first pass has no mistakes, so that a short run has faults too.
      if (queue.length === 0) queue = random.drawSample(passCount++ === 0 ? steps : [...steps, ...mistakes]);
      await runStep(queue.pop());
    }
    for (const mistake of random.drawSample([...remainingMistakes])) await runStep(mistake);
  }

  injectGroupFault(group) {
    return this.runScenario(this.random.drawElement(GROUP_SCENARIOS), group);
  }

  runScenario(name, nodes) {
    this.mesh.recordEvent('fault', { name, nodes: nodes.map((node) => node.id) });
    return this[name](this.random.drawSample(nodes));
  }

  sleepUpTo(maximumMs) {
    return sleep(this.random.drawInteger(maximumMs / 10, maximumMs));
  }

  async restartNodes(nodes, staleNodes, maximumDowntimeMs, signal) {
    await this.mesh.stopNodes(nodes, signal);
    for (const node of staleNodes) {
      const name = this.random.drawElement(DISK_FAULTS);
      this.mesh.recordEvent('fault', { name, nodes: [node.id] });
      await this[name](node.dataDirectory, node);
    }
    await this.sleepUpTo(maximumDowntimeMs);
    this.mesh.startNodes(nodes);
  }

  async runWhilePaused(nodes, action) {
    await this.mesh.pauseNodes(nodes);
    await action();
    this.mesh.resumeNodes(nodes);
  }

  killMinority(group) {
    const nodes = group.slice(0, this.random.drawInteger(1, 2));
    return this.restartNodes(nodes, nodes, 1000, this.random.drawElement(['SIGKILL', 'SIGTERM']));
  }

  pauseMinority(group) {
    return this.runWhilePaused(group.slice(0, 2), () => this.sleepUpTo(3000));
  }

  isolateMinority(group) {
    return this.mesh.runWhilePartitioned([group.slice(0, 2)], () => this.sleepUpTo(3500));
  }

  splitGroup(group) {
    return this.mesh.runWhilePartitioned([group.slice(0, 2), group.slice(2, 4), group.slice(4)], () => this.sleepUpTo(3500));
  }

  // Neither half of six owners has a majority.
  halveGroup(group) {
    return this.mesh.runWhilePartitioned([group.slice(0, 3), group.slice(3)], () => this.sleepUpTo(3500));
  }

  // The group must recover while two owners stay down.
  async loseSiteWithPower(group) {
    await this.mesh.stopNodes(group);
    this.mesh.startNodes(group.slice(2));
    await this.mesh.waitUntilReady(group.slice(2));
    await this.sleepUpTo(1500);
    this.mesh.startNodes(group.slice(0, 2));
  }

  // The group keeps deciding but receives no evidence or seal, so none may be reported as stored.
  isolateGroup(group) {
    return this.mesh.runWhilePartitioned([group], () => sleep(3000));
  }

  killMajority(group) {
    return this.restartNodes(group.slice(0, this.random.drawInteger(3, group.length - 1)), group.slice(0, this.random.drawInteger(0, 2)), 3500);
  }

  pauseMajority(group) {
    return this.runWhilePaused(group.slice(0, 3), () => this.sleepUpTo(3500));
  }

  killRegistryGroup(group) {
    return this.restartNodes(group, group.slice(0, this.random.drawInteger(0, 2)), 4000);
  }

  restartMesh(nodes) {
    return this.restartNodes(nodes, this.mesh.groups.flatMap((group) => this.random.drawSample(group, this.random.drawInteger(0, 2))), 300);
  }

  // Kills recovering nodes, and the peers that they copy from.
  async interruptRecovery(group) {
    await this.restartNodes(group.slice(0, 2), group.slice(0, 2), 100);
    for (let restartCount = 0; restartCount < 4; restartCount++) {
      await this.sleepUpTo(200);
      await this.restartNodes(this.random.drawSample(group, 2), [], 20);
    }
  }

  // Only a majority stores the new records, and then all of it loses its disks: first two owners, then the rest.
  async replaceQuorumDisks(group) {
    const [lagging, firstStale, lastStale] = [group.slice(0, 2), group.slice(2, 4), group.slice(4)];
    await this.snapshotDisks(group.slice(2));
    await this.mesh.stopNodes(lagging);
    await this.sleepUpTo(2000);
    await this.restartNodes(firstStale, firstStale, 20);
    await this.runWhilePaused(lastStale, () => {
      this.mesh.startNodes(lagging);
      return this.sleepUpTo(1500);
    });
    await this.mesh.waitUntilReady(group);
    await this.restartNodes(lastStale, lastStale, 20);
  }

  // Two owners lose acknowledged writes that are still in the socket buffers of two paused ones.
  async recoverWithPausedPeers(group) {
    const staleNodes = group.slice(2, 4);
    await this.snapshotDisks(staleNodes);
    await this.runWhilePaused(group.slice(0, 2), async () => {
      await this.sleepUpTo(1000);
      await this.restartNodes(staleNodes, staleNodes, 20);
      await this.sleepUpTo(1000);
    });
  }

  snapshotDisks(nodes) {
    return this.runWhilePaused(nodes, () => Promise.all(nodes.map((node) => replaceDirectory(node.dataDirectory, `${node.dataDirectory}.snapshot`))));
  }

  rollBackDisk(directory) {
    return replaceDirectory(`${directory}.snapshot`, directory);
  }

  eraseDisk(directory) {
    return fs.rm(directory, { recursive: true });
  }

  eraseAnchor(directory, node) {
    return fs.rm(this.mesh.getAnchorDirectory(node), { recursive: true, force: true });
  }

  // Deletes, truncates or flips a bit in one file. The offset excludes preallocated zeros.
  async corruptDisk(directory) {
    const files = (await fs.readdir(directory, { withFileTypes: true })).filter((entry) => entry.isFile());
    const path = `${directory}/${this.random.drawElement(files.map(({ name }) => name).sort())}`;
    const content = await fs.readFile(path);
    const offset = this.random.drawInteger(0, Math.max(0, content.findLastIndex(Boolean)));
    content[offset] ^= 1 << this.random.drawInteger(0, 7);
    await this.random.drawElement([() => fs.rm(path), () => fs.truncate(path, offset), () => fs.writeFile(path, content)])();
  }
}
