// An operator's mistakes, each followed by the documented way back. They run under load, one at a time,
// and each starts with all nodes ready.
import fs from 'node:fs/promises';
import { setTimeout as sleep } from 'node:timers/promises';
import { replaceDirectory } from './faults.mjs';
import { waitUntil } from './mesh.mjs';

// These involve one group only, so another group can have a fault meanwhile.
const GROUP_MISTAKES = ['mountForeignDisks', 'startStrayCopy', 'revokeAndReplace', 'undoMajorityRollback'];
export const MISTAKES = [...GROUP_MISTAKES, 'swapDisks', 'restoreGroup', 'restoreMesh'];
const EXIT_ERROR = 2;
const EXIT_SUPERSEDED = 78;
const ROLLBACK_HOLD_MS = 1500;

const renameDisks = (nodes, from, to) => Promise.all(nodes.map(({ dataDirectory }) => fs.rename(dataDirectory + from, dataDirectory + to)));
const removeDisks = (nodes, suffix) => Promise.all(nodes.map(({ dataDirectory }) => fs.rm(dataDirectory + suffix, { recursive: true })));

export class Operator {
  #replacedIds = new Set();
  #backupTime;

  constructor(mesh, faults, workload, random) {
    Object.assign(this, { mesh, faults, workload, random });
  }

  makeMistake(name) {
    const [group, otherGroup] = this.random.drawSample(this.mesh.groups, 2);
    this.mesh.recordEvent('fault', { name, nodes: group.map((node) => node.id) });
    const hasFault = otherGroup && GROUP_MISTAKES.includes(name);
    return Promise.all([this[name](this.random.drawSample(group)), hasFault && this.faults.injectGroupFault(otherGroup)]);
  }

  // Starts each node on the disk at the same index, and then on its own again.
  async #startOnWrongDisks(nodes, disks) {
    await this.mesh.stopNodes(nodes);
    await renameDisks(nodes, '', '.latest');
    await Promise.all(nodes.map((node, index) => replaceDirectory(disks[index], node.dataDirectory)));
    await Promise.all(nodes.map((node) => this.mesh.runUntilExit(node, this.mesh.directory, EXIT_ERROR)));
    await this.#returnLatestDisks(nodes);
  }

  async #returnLatestDisks(nodes) {
    await this.mesh.stopNodes(nodes);
    await removeDisks(nodes, '');
    await renameDisks(nodes, '.latest', '');
    this.mesh.startNodes(nodes);
  }

  // The second node can be in any group.
  swapDisks([first]) {
    const second = this.random.drawElement(this.mesh.nodes.filter((node) => node !== first));
    return this.#startOnWrongDisks([first, second], [second, first].map((node) => `${node.dataDirectory}.latest`));
  }

  mountForeignDisks(group) {
    const nodes = group.slice(0, 3);
    return this.#startOnWrongDisks(nodes, nodes.map((node) => `${this.mesh.foreignDirectory}/nodes/${node.id}/data`));
  }

  // Returns a mesh directory with a copy of the node, which listens on the spare ports.
  async #copyMachine(node) {
    const meshDirectory = `${this.mesh.directory}-stray`;
    const directory = `${meshDirectory}/nodes/${node.id}`;
    await this.faults.runWhilePaused([node], async () => {
      await replaceDirectory(node.directory, directory);
      await replaceDirectory(this.mesh.getAnchorDirectory(node), this.mesh.getAnchorDirectory(node, meshDirectory));
    });
    const config = JSON.parse(await fs.readFile(`${directory}/config.json`));
    const [api, peer, metrics] = this.mesh.sparePorts.map((port) => `127.0.0.1:${port}`);
    await fs.writeFile(`${directory}/config.json`, JSON.stringify({ ...config, listen: { api, peer, metrics } }));
    return meshDirectory;
  }

  async startStrayCopy([node]) {
    await this.mesh.runUntilExit(node, await this.#copyMachine(node), EXIT_SUPERSEDED);
  }

  // The old machine boots again after its replacement has started.
  async revokeAndReplace([node]) {
    const { mesh } = this;
    const oldMachine = await this.#copyMachine(node);
    await mesh.expectExit(node, EXIT_SUPERSEDED, () => mesh.runCommand(['identity', 'revoke', node.id, '--force']));
    await mesh.runCommand(['topology', 'replace', node.id]);
    this.#replacedIds.add(node.id);
    await replaceDirectory(`${oldMachine}/nodes/${node.id}/data.snapshot`, `${node.dataDirectory}.snapshot`);
    mesh.network.adoptNodeDirectory(node);
    mesh.startNodes([node]);
    await mesh.runUntilExit(node, oldMachine, EXIT_SUPERSEDED);
  }

  // The restart after the backup gives each node a new incarnation, so that its backup lacks writes however idle the group was.
  // The next one checkpoints them. Without that, the node would complete the backup from its journal.
  async #backUpDisks(nodes) {
    this.#backupTime = performance.now();
    await this.mesh.stopNodes(nodes);
    // The checker requires each commit before #backupTime in the backup. After a kill, only a start moves the last ones to data/.
    this.mesh.startNodes(nodes);
    await this.mesh.waitUntilReady(this.mesh.nodes);
    await this.mesh.stopNodes(nodes);
    await Promise.all(nodes.map(({ dataDirectory }) => replaceDirectory(dataDirectory, `${dataDirectory}.backup`)));
    this.mesh.startNodes(nodes);
    await this.mesh.waitUntilReady(this.mesh.nodes);
    await this.workload.acceptAfterBackup();
    await this.mesh.stopNodes(nodes);
    this.mesh.startNodes(nodes);
    await this.mesh.waitUntilReady(this.mesh.nodes);
  }

  // The nodes' outages continue, because a majority of known-stale disks must not decide.
  async #rollBackDisks(nodes) {
    await this.mesh.stopNodes(nodes);
    await renameDisks(nodes, '', '.latest');
    await renameDisks(nodes, '.backup', '');
    this.mesh.startNodes(nodes, { isKnownStale: true });
  }

  async undoMajorityRollback(group) {
    const nodes = group.slice(0, this.random.drawInteger(this.mesh.majority, group.length));
    await this.#backUpDisks(nodes);
    await this.#rollBackDisks(nodes);
    await this.workload.runWithConflicts(async () => {
      await sleep(ROLLBACK_HOLD_MS);
      await this.#returnLatestDisks(nodes);
    });
  }

  async restoreGroup(group) {
    const nodes = group.slice(0, this.random.drawInteger(this.mesh.majority, group.length));
    await this.#backUpDisks(nodes);
    await this.#rollBackAndRestore(nodes, []);
  }

  async restoreMesh() {
    await this.#backUpDisks(this.mesh.nodes);
    await this.#rollBackAndRestore(this.mesh.nodes, ['--all']);
  }

  // No evidence is exported. Only a stored proof must survive, so clients wait until none is pending.
  async #rollBackAndRestore(nodes, options) {
    const { mesh } = this;
    await mesh.runWhileClientsWait(async () => {
      await this.workload.waitForStoredEvidence();
      await this.#rollBackDisks(nodes);
    });
    await removeDisks(nodes, '.latest');
    const confirmation = this.#replacedIds.size > 0 ? ['--confirm-stopped', [...this.#replacedIds].join()] : [];
    const command = ['restore', '--json', ...options, ...confirmation];
    await this.workload.runWithConflicts(async () => {
      await sleep(ROLLBACK_HOLD_MS);
      await waitUntil('restore --dry-run to name a group', () => mesh.runCommand([...command, '--dry-run']).then(({ stdout }) => JSON.parse(stdout).groups?.length > 0, () => false));
      nodes.forEach((node) => mesh.endOutage(node));
      const event = mesh.recordEvent('restore', {
        nodes: nodes.map((node) => node.id), logBackupTime: nodes.length === mesh.nodes.length ? this.#backupTime : null, sealedEpochs: [],
      });
      event.sealedEpochs = JSON.parse((await mesh.runCommand(command)).stdout).sealedEpochs;
      event.end = performance.now();
    });
  }
}
