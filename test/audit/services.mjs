// The entry points that a payment service can use instead of a verifier: a gateway, and the Go client in each mode.
// Like a node, each has an id, a child process and sendCall. They run through every fault without a restart.
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import fs from 'node:fs';
import { createInterface } from 'node:readline';

const children = new Set();
process.on('exit', () => children.forEach((child) => child.kill('SIGKILL')));

// An exit is a failure, unless stopProcess causes it.
export function startProcess(mesh, id, binary, commandArguments) {
  const log = fs.openSync(`${mesh.directory}/${id}.log`, 'a');
  const child = spawn(binary, commandArguments, { stdio: ['pipe', 'pipe', log] });
  fs.closeSync(log);
  child.on('exit', (status, signal) => child.killed || mesh.recordEvent('failure', { message: `${id} exited with ${signal ?? status}` }));
  children.add(child);
  return child;
}

export async function stopProcess(child) {
  if (child.kill('SIGKILL')) await once(child, 'exit');
}

export function startGateway(mesh, port) {
  const child = startProcess(mesh, 'gateway', mesh.binary, ['gateway', '--trust-local-users', '--listen', `127.0.0.1:${port}`, '--client-directory', `${mesh.directory}/client`]);
  child.stdout.resume();
  const sendCall = (method, request) => mesh.client.postJson(`http://127.0.0.1:${port}/qcmesh.v1.VerifierService/${method}`, request);
  return { id: 'gateway', path: 'gateway', child, sendCall };
}

// The relay serves only Verify. path is 'direct' or 'coordinated'.
export function startRelay(mesh, binary, path, clientDirectory = `${mesh.directory}/client`) {
  const child = startProcess(mesh, path, binary, [`--coordinated=${path === 'coordinated'}`, '--client-directory', clientDirectory]);
  const resolversById = new Map();
  let nextId = 0;
  const resolveCall = ({ id, result }) => {
    resolversById.get(id)(result);
    resolversById.delete(id);
  };
  createInterface(child.stdout).on('line', (line) => resolveCall(JSON.parse(line))).on('close', () => {
    for (const id of resolversById.keys()) resolveCall({ id, result: { error: { code: 'transport', message: `${path} exited` } } });
  });
  const sendCall = (_, request) => new Promise((resolve) => {
    resolversById.set(nextId, resolve);
    child.stdin.write(`${JSON.stringify({ id: nextId++, ...request })}\n`);
  });
  return { id: path, path, child, sendCall };
}
