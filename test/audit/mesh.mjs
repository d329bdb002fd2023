// Runs a mesh of qcmesh processes and records every call, registry update and outage.
import { execFile, spawn } from 'node:child_process';
import { once } from 'node:events';
import fs from 'node:fs';
import net from 'node:net';
import { resolve as resolvePath } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import { Client } from './client.mjs';
import { Network } from './network.mjs';
import { createArray } from './random.mjs';
import { startGateway, startRelay } from './services.mjs';
import { MESH_NAME } from './statement.mjs';

export const MAX_NODE_COUNT = 60;
const FIRST_PORT = 10000;
const PORT_BLOCK_SIZE = 250;
const PORT_BLOCK_COUNT = 7;
const PROGRESS_TIMEOUT_MS = 60000;
const RESUME_INTERVAL_MS = 500;

export async function waitUntil(description, isDone) {
  const deadline = performance.now() + PROGRESS_TIMEOUT_MS;
  while (!(await isDone())) {
    if (performance.now() > deadline) throw new Error(`timeout after ${PROGRESS_TIMEOUT_MS} ms waiting for ${description}`);
    await sleep(25);
  }
}

const openListener = (port) => new Promise((resolve) => {
  const server = net.createServer().on('error', () => resolve(null));
  server.listen(port, '127.0.0.1', () => resolve(server.unref()));
});

// A listener on a block's first port reserves the block against concurrent audits.
async function reservePorts(portCount) {
  for (const lockPort of createArray(PORT_BLOCK_COUNT, (index) => FIRST_PORT + index * PORT_BLOCK_SIZE)) {
    if (!(await openListener(lockPort))) continue;
    const probes = await Promise.all(createArray(portCount, (index) => openListener(lockPort + 1 + index)));
    await Promise.all(probes.map((probe) => probe && once(probe.close(), 'close')));
    if (probes.every(Boolean)) return lockPort + 1;
  }
  throw new Error(`no ${portCount} consecutive free ports in ${PORT_BLOCK_COUNT} blocks from port ${FIRST_PORT}`);
}

// A thread can exit between the listing and the read. The caller then polls again.
function isThreadStopped(pid, threadId) {
  try {
    return fs.readFileSync(`/proc/${pid}/task/${threadId}/stat`, 'utf8').includes(') T ');
  } catch (error) {
    if (error.code === 'ENOENT' || error.code === 'ESRCH') return false;
    throw error;
  }
}

const isProcessStopped = (pid) => fs.readdirSync(`/proc/${pid}/task`).every((threadId) => isThreadStopped(pid, threadId));

const nodeProcesses = new Set();
process.on('exit', () => nodeProcesses.forEach((child) => child.kill('SIGKILL')));

export class Mesh {
  events = [];
  phase = 'setup';
  network = new Network();
  #openVerifyCalls = new Set();
  #clientGate = null;
  #resuming = null;

  constructor(binary, relayBinary, directory, nodeCount, groupSize, areAnchorsDeclared) {
    Object.assign(this, { binary, relayBinary, directory, foreignDirectory: `${directory}-foreign`, groupSize, areAnchorsDeclared });
    this.majority = Math.floor(groupSize / 2) + 1;
    this.recordEvent('layout', { groupSize });
    this.nodes = createArray(nodeCount, (index) => this.describeNode(`node-${index}`));
    this.groups = createArray(nodeCount / groupSize, (index) => this.nodes.slice(index * groupSize, (index + 1) * groupSize));
  }

  describeNode(id) {
    return { id, path: 'json', directory: `${this.directory}/nodes/${id}`, dataDirectory: `${this.directory}/nodes/${id}/data` };
  }

  setEndpoint(node, endpoint) {
    node.sendCall = (method, request) => this.client.postJson(`https://${endpoint}/qcmesh.v1.VerifierService/${method}`, request);
  }

  async startMesh() {
    const basePort = await reservePorts(4 * this.nodes.length + 4);
    const [gatewayPort, ...sparePorts] = createArray(4, (index) => basePort + 4 * this.nodes.length + index);
    this.sparePorts = sparePorts;
    const initCommand = ['init', '--nodes', this.nodes.length, '--replicas', this.groupSize, '--mesh', MESH_NAME, '--base-port', basePort];
    await this.#createForeignMesh(initCommand);
    await this.runCommand(initCommand);
    this.client = new Client(`${this.directory}/client`);
    const { endpoints } = JSON.parse(fs.readFileSync(`${this.directory}/client/config.json`));
    for (const [index, node] of this.nodes.entries()) {
      this.setEndpoint(node, endpoints[index]);
      await this.network?.startProxy(node, basePort + 3 * this.nodes.length + index);
    }
    if (this.areAnchorsDeclared) this.#declareAnchors();
    else this.#startResuming();
    this.startNodes(this.nodes);
    await this.waitUntilReady(this.nodes);
    this.gateway = startGateway(this, gatewayPort);
    this.services = [this.gateway, ...['direct', 'coordinated'].map((path) => startRelay(this, this.relayBinary, path))];
    await this.waitUntilReady([this.gateway]);
  }

  // The path is relative, so that a copy of the mesh directory has anchors of its own.
  #declareAnchors() {
    for (const directory of [`${this.directory}/admin`, ...this.nodes.map((node) => node.directory)]) {
      const config = JSON.parse(fs.readFileSync(`${directory}/config.json`));
      fs.writeFileSync(`${directory}/config.json`, JSON.stringify({ ...config, anchorDirectory: '../../anchors/' }));
    }
  }

  // No fault rolls back an anchor, so the statement is always true. It must never override a known-stale disk.
  #startResuming() {
    this.#resuming = (async () => {
      do {
        await sleep(RESUME_INTERVAL_MS);
        await this.runCommand(['resume', '--yes', '--timeout', '1s']).catch(() => {}); // It fails while other faults last.
      } while (this.#resuming);
    })();
  }

  async stopResuming() {
    const resuming = this.#resuming;
    this.#resuming = null;
    await resuming;
  }

  // Returns the directory of the node's journal, in this mesh directory or in a copy of it.
  getAnchorDirectory(node, meshDirectory = this.directory) {
    const { anchorDirectory, anchorSubdirectory } = JSON.parse(fs.readFileSync(`${node.directory}/config.json`));
    const nodeDirectory = `${meshDirectory}/nodes/${node.id}`;
    return anchorDirectory ? resolvePath(nodeDirectory, anchorDirectory, anchorSubdirectory ?? node.id) : `${nodeDirectory}/anchor`;
  }

  // An earlier mesh with the same name and addresses. It runs once, so that its disks have content.
  async #createForeignMesh(initCommand) {
    const runForeignCommand = (command) => promisify(execFile)(this.binary, [...command, '--directory', this.foreignDirectory]);
    await runForeignCommand(initCommand);
    const children = this.nodes.map((node) => this.#spawnNode(node, this.foreignDirectory));
    await waitUntil('the foreign mesh to be ready', () => runForeignCommand(['status', '--json'])
      .then(({ stdout }) => !/"ready": ?false/.test(stdout), () => false));
    await Promise.all(children.map((child) => child.kill('SIGKILL') && once(child, 'exit')));
  }

  #spawnNode(node, meshDirectory, launcher = []) {
    const log = fs.openSync(`${meshDirectory}/${node.id}.log`, 'a');
    const [program, ...programArguments] = [...launcher, this.binary, 'node', '--directory', meshDirectory, '--id', node.id];
    const child = spawn(program, programArguments, { stdio: ['ignore', log, log] });
    fs.closeSync(log);
    nodeProcesses.add(child);
    return child.on('exit', () => nodeProcesses.delete(child));
  }

  // Times are milliseconds on this process's monotonic clock.
  recordEvent(type, fields) {
    const event = { type, phase: this.phase, start: performance.now(), ...fields };
    this.events.push(event);
    return event;
  }

  runCommand(commandArguments, input = '') {
    const result = promisify(execFile)(this.binary, [...commandArguments, '--directory', this.directory]);
    result.child.stdin.on('error', () => {}).end(input); // After EPIPE, the exit status reports the failure.
    return result;
  }

  // The event spans all attempts: an attempt that timed out may still take effect.
  async applyRegistry(lines) {
    const event = this.recordEvent('apply', { lines, errors: [] });
    const input = lines.map((line) => JSON.stringify(line)).join('\n');
    await waitUntil('registry apply', () => this.runCommand(['registry', 'apply', '--yes', '--assume-unused-epochs', '--timeout', '3s', '-'], input)
      .then(() => true, (error) => { event.errors.push(error.stderr); }));
    event.end = performance.now();
  }

  // target is a node or a service. Returns the recorded event, which has either response or error.
  async callMethod(target, method, request, labels = {}) {
    while (method === 'Verify' && this.#clientGate) await this.#clientGate;
    const event = this.recordEvent(method, { node: target.id, path: target.path, request, ...labels });
    if (method === 'Verify') this.#openVerifyCalls.add(event);
    Object.assign(event, target.child
      ? await target.sendCall(method, request)
      : { error: { code: 'transport', message: `${target.id} is not running` }, connectMs: 0, responseMs: 0 });
    event.end = performance.now();
    this.#openVerifyCalls.delete(event);
    return event;
  }

  // Runs action while no Verify call is open.
  async runWhileClientsWait(action) {
    const result = waitUntil('open Verify calls to end', () => this.#openVerifyCalls.size === 0).then(action).finally(() => { this.#clientGate = null; });
    this.#clientGate = result.catch(() => {});
    await result;
  }

  waitUntilReady(nodes) {
    return Promise.all(nodes.map((node) => waitUntil(`${node.id} to be ready`, async () => (await this.callMethod(node, 'GetStatus', {})).response?.ready)));
  }

  // An outage event covers only time in which the node certainly cannot be part of a majority.
  // A partitioned node still answers clients.
  #startOutage(node, labels = {}) {
    node.outage ??= this.recordEvent('outage', { node: node.id, ...labels });
  }

  endOutage(node) {
    if (node.outage) node.outage.end = performance.now();
    node.outage = null;
  }

  // launcher is a command that executes its remaining arguments, such as prlimit.
  startNodes(nodes, { isKnownStale, launcher } = {}) {
    for (const node of nodes) {
      this.endOutage(node);
      if (isKnownStale) this.#startOutage(node, { isKnownStale });
      node.child = this.#spawnNode(node, this.directory, launcher);
      node.isExitExpected = false;
      node.child.on('exit', (status, signal) => {
        node.child = null;
        if (!node.isExitExpected) this.recordEvent('failure', { message: `${node.id} exited with ${signal ?? status}` });
        this.#startOutage(node);
      });
    }
  }

  async #recordExit(node, child, expectedStatus) {
    await waitUntil(`${node.id} to exit with status ${expectedStatus}`, () => !nodeProcesses.has(child));
    this.recordEvent('exit', { node: node.id, expectedStatus, status: child.exitCode });
  }

  // Starts a process of node that must refuse to run.
  runUntilExit(node, meshDirectory, expectedStatus) {
    return this.#recordExit(node, this.#spawnNode(node, meshDirectory), expectedStatus);
  }

  // Runs an action that must make the running node exit.
  async expectExit(node, expectedStatus, action) {
    const { child } = node;
    node.isExitExpected = true;
    await action();
    await this.#recordExit(node, child, expectedStatus);
  }

  stopNodes(nodes, signal = 'SIGKILL') {
    return Promise.all(nodes.filter((node) => node.child).map((node) => {
      node.isExitExpected = true;
      node.child.kill(signal);
      return once(node.child, 'exit');
    }));
  }

  pauseNodes(nodes) {
    return Promise.all(nodes.map(async (node) => {
      node.child.kill('SIGSTOP');
      await waitUntil(`${node.id} to pause`, () => isProcessStopped(node.child.pid));
      this.#startOutage(node);
    }));
  }

  async runWhilePartitioned(sides, action) {
    const minorityNodes = sides.filter((side) => side.length < this.majority).flat();
    this.network.addPartition(sides);
    for (const node of minorityNodes) this.#startOutage(node, { isPartitioned: true });
    await action();
    for (const node of minorityNodes) this.endOutage(node);
    this.network.removePartition(sides);
  }

  resumeNodes(nodes) {
    for (const node of nodes) {
      this.endOutage(node);
      node.child.kill('SIGCONT');
    }
  }
}
