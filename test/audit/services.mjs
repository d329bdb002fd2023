// The entry points that a payment service can use instead of a verifier: a gateway, and the Go client in each mode.
// Like a node, each has an id, a child process and sendCall. They run through every fault without a restart.
import { spawn } from 'node:child_process';
import fs from 'node:fs';
import { createInterface } from 'node:readline';

function startProcess(mesh, id, binary, commandArguments, clientDirectory = `${mesh.directory}/client`) {
  const log = fs.openSync(`${mesh.directory}/${id}.log`, 'a');
  const child = spawn(binary, [...commandArguments, '--client-directory', clientDirectory], { stdio: ['pipe', 'pipe', log] });
  fs.closeSync(log);
  child.on('exit', (status, signal) => mesh.recordEvent('failure', { message: `${id} exited with ${signal ?? status}` }));
  process.on('exit', () => child.kill('SIGKILL'));
  return child;
}

export function startGateway(mesh, port) {
  const child = startProcess(mesh, 'gateway', mesh.binary, ['gateway', '--trust-local-users', '--listen', `127.0.0.1:${port}`]);
  child.stdout.resume();
  const sendCall = (method, request) => mesh.client.postJson(`http://127.0.0.1:${port}/qcmesh.v1.VerifierService/${method}`, request);
  return { id: 'gateway', path: 'gateway', child, sendCall };
}

// The relay serves only Verify. path is 'direct' or 'coordinated'.
export function startRelay(mesh, binary, path, clientDirectory) {
  const child = startProcess(mesh, path, binary, path === 'coordinated' ? ['--coordinated'] : [], clientDirectory);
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
