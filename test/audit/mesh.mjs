// Runs a mesh of qcmesh processes and records every call, registry update and outage.
import { execFile, spawn } from 'node:child_process';
import { once } from 'node:events';
import fs from 'node:fs';
import net from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import { Client } from './client.mjs';
import { Network } from './network.mjs';
import { createArray } from './random.mjs';
import { MESH_NAME } from './statement.mjs';

export const GROUP_SIZE = 5;
export const MAX_NODE_COUNT = 60;
const FIRST_PORT = 10000;
const PORT_BLOCK_SIZE = 250;
const PORT_BLOCK_COUNT = 7;
const PROGRESS_TIMEOUT_MS = 60000;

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

const isProcessStopped = (pid) => fs.readdirSync(`/proc/${pid}/task`)
  .every((thread) => fs.readFileSync(`/proc/${pid}/task/${thread}/stat`, 'utf8').includes(') T '));

export class Mesh {
  events = [];
  phase = 'setup';
  network = new Network();

  constructor(binary, directory, nodeCount) {
    Object.assign(this, { binary, directory });
    this.nodes = createArray(nodeCount, (index) => `node-${index}`)
      .map((id) => ({ id, directory: `${directory}/nodes/${id}`, dataDirectory: `${directory}/nodes/${id}/data` }));
    this.groups = createArray(nodeCount / GROUP_SIZE, (index) => this.nodes.slice(index * GROUP_SIZE, (index + 1) * GROUP_SIZE));
  }

  async startMesh() {
    const basePort = await reservePorts(4 * this.nodes.length);
    await this.runCommand(['init', '--nodes', this.nodes.length, '--mesh', MESH_NAME, '--base-port', basePort]);
    this.client = new Client(`${this.directory}/client`);
    const { endpoints } = JSON.parse(fs.readFileSync(`${this.directory}/client/config.json`));
    for (const [index, node] of this.nodes.entries()) {
      node.endpoint = endpoints[index];
      await this.network.startProxy(node, basePort + 3 * this.nodes.length + index);
    }
    process.on('exit', () => this.nodes.forEach((node) => node.child?.kill('SIGKILL')));
    this.startNodes(this.nodes);
    await this.waitUntilReady(this.nodes);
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
    await waitUntil('registry apply', () => this.runCommand(['registry', 'apply', '--timeout', '3s', '-'], input)
      .then(() => true, (error) => { event.errors.push(error.stderr); }));
    event.end = performance.now();
  }

  // Returns the recorded event, which has either response or error.
  async callMethod(node, method, request, labels = {}) {
    const event = this.recordEvent(method, { node: node.id, request, ...labels });
    Object.assign(event, node.child
      ? await this.client.postJson(`https://${node.endpoint}/qcmesh.v1.VerifierService/${method}`, request)
      : { error: { code: 'transport', message: `${node.id} is not running` }, connectMs: 0, responseMs: 0 });
    event.end = performance.now();
    return event;
  }

  waitUntilReady(nodes) {
    return Promise.all(nodes.map((node) => waitUntil(`${node.id} to be ready`, async () => (await this.callMethod(node, 'GetStatus', {})).response?.ready)));
  }

  // An outage event covers only time in which the node certainly cannot be part of a majority.
  // A partitioned node still answers clients.
  #startOutage(node, labels = {}) {
    node.outage ??= this.recordEvent('outage', { node: node.id, ...labels });
  }

  #endOutage(node) {
    if (node.outage) node.outage.end = performance.now();
    node.outage = null;
  }

  startNodes(nodes) {
    for (const node of nodes) {
      this.#endOutage(node);
      const log = fs.openSync(`${this.directory}/${node.id}.log`, 'a');
      node.child = spawn(this.binary, ['node', '--directory', this.directory, '--id', node.id], { stdio: ['ignore', log, log] });
      fs.closeSync(log);
      node.isExitExpected = false;
      node.child.on('exit', (status, signal) => {
        node.child = null;
        if (!node.isExitExpected) this.recordEvent('failure', { message: `${node.id} exited with ${signal ?? status}` });
        this.#startOutage(node);
      });
    }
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
    const minorityNodes = sides.filter((side) => side.length < GROUP_SIZE / 2).flat();
    this.network.addPartition(sides);
    for (const node of minorityNodes) this.#startOutage(node, { isPartitioned: true });
    await action();
    for (const node of minorityNodes) this.#endOutage(node);
    this.network.removePartition(sides);
  }

  resumeNodes(nodes) {
    for (const node of nodes) {
      this.#endOutage(node);
      node.child.kill('SIGCONT');
    }
  }
}
