// Records a run under combined faults of machines, and checks the record. See ../README.md.
import { execFileSync, spawnSync } from 'node:child_process';
import fs from 'node:fs';
import { resolve } from 'node:path';
import { parseArgs } from 'node:util';
import { Faults } from '../faults.mjs';
import { Model } from '../model.mjs';
import { findViolations } from '../promises.mjs';
import { createArray, Random } from '../random.mjs';
import { checkReceiptsOffline } from '../receipts.mjs';
import { summarizeRun } from '../summary.mjs';
import { Workload } from '../workload.mjs';
import { MachineMesh } from './machines.mjs';
import { RevocationLoad } from './revocations.mjs';
import { SCENARIOS, Scenarios } from './scenarios.mjs';

const ACTION_RATE = 50;
const MAX_PRINTED_VIOLATIONS = 20;
const NAMESPACE_MARKER = 'QCMESH_AUDIT_HAS_NAMESPACES';

function parseOptions() {
  const defaults = { binary: '', relay: '', output: '', seed: '1', replicas: '6', scenarios: SCENARIOS.join() };
  const stringOptions = Object.fromEntries(Object.entries(defaults).map(([name, value]) => [name, { type: 'string', default: value }]));
  const { values } = parseArgs({ options: { ...stringOptions, 'undeclared-anchors': { type: 'boolean' } } });
  for (const name of Object.keys(defaults)) if (!values[name]) throw new Error(`--${name} is required`);
  if (!['5', '6'].includes(values.replicas)) throw new Error(`--replicas is ${values.replicas}, expected 5 or 6`);
  const scenarios = values.scenarios.split(',');
  for (const name of scenarios) if (!SCENARIOS.includes(name)) throw new Error(`--scenarios has "${name}", expected some of ${SCENARIOS}`);
  return { ...values, scenarios, replicas: Number(values.replicas) };
}

// The mounts and packet filters end with the namespaces.
function runInNamespaces() {
  const command = ['--net', '--mount', 'sh', '-c', 'ip link set lo up && exec "$@"', 'sh', process.execPath, ...process.execArgv, ...process.argv.slice(1)];
  return spawnSync('unshare', command, { stdio: 'inherit', env: { ...process.env, [NAMESPACE_MARKER]: '1' } }).status ?? 2;
}

function checkReceiptsAgainstExport(mesh, exportPath) {
  const directory = `${mesh.directory}/receipts`;
  const names = fs.readdirSync(directory).filter((name) => !name.startsWith('altered-'));
  execFileSync(mesh.binary, ['receipt', 'verify', '--ca', `${mesh.directory}/client/ca.pem`, '--registry', exportPath, ...names], { cwd: directory, stdio: ['ignore', 'ignore', 'inherit'] });
}

async function recordRun(options) {
  const directory = resolve(options.output);
  fs.mkdirSync(directory);
  const mesh = new MachineMesh(resolve(options.binary), resolve(options.relay), `${directory}/mesh`, 2 * options.replicas, options.replicas, !options['undeclared-anchors']);
  const [random, workloadRandom, faultRandom] = ['scenarios', 'workload', 'faults'].map((name) => new Random(`${name} ${options.seed}`));
  const workload = new Workload(mesh, workloadRandom);
  const faults = new Faults(mesh, faultRandom);
  const revocations = new RevocationLoad(mesh, workload, new Random(`revocations ${options.seed}`));
  const scenarios = new Scenarios(mesh, faults, workload, revocations, random);
  const drawGroup = () => random.drawSample(random.drawElement(mesh.groups));
  const runScenarios = async () => {
    for (const name of random.drawSample(options.scenarios)) {
      const group = drawGroup();
      mesh.recordEvent('fault', { name, nodes: group.map((node) => node.id) });
      await scenarios[name](group);
      const end = performance.now();
      await mesh.waitUntilReady(mesh.nodes);
      await Promise.all(mesh.services.flatMap((service) => createArray(6, () => workload.callUntilDecided('Verify', { certificate: scenarios.createCertificate() }, service))));
      console.log(`${name}: every path decides ${Math.round(performance.now() - end)} ms after its end`);
    }
  };
  const faultPhase = new AbortController();
  try {
    await mesh.startMesh();
    await workload.runHealthyPhase();
    await workload.runScriptedPhase();
    await faults.snapshotDisks(mesh.nodes);
    await Promise.all([workload.runFaultPhase(ACTION_RATE, faultPhase.signal), revocations.sendUntilAborted(faultPhase.signal), runScenarios().finally(() => faultPhase.abort())]);
    await scenarios.revokeNodeWithTickets(drawGroup());
    mesh.nodes = mesh.nodes.filter((node) => node.child);
    await workload.runFinalPhase();
    await mesh.runCommand(['registry', 'export', '--output', `${directory}/registry.jsonl`]);
    await mesh.stopResuming();
    await mesh.stopNodes(mesh.nodes);
    checkReceiptsOffline(mesh);
    checkReceiptsAgainstExport(mesh, `${directory}/registry.jsonl`);
  } catch (error) {
    mesh.recordEvent('failure', { message: `${error.stack}\n${error.stdout ?? ''}` });
  }
  const file = fs.openSync(`${directory}/record.jsonl`, 'w');
  for (const event of mesh.events) fs.appendFileSync(file, `${JSON.stringify(event)}\n`);
  return mesh.events;
}

// A key that is first submitted while half of its owners are frozen or down cannot be synced on a majority.
function findUnsyncedAcceptances(model) {
  return model.eventsByType.get('freeze').flatMap((freeze) => model.acceptances.filter((call) => {
    const owners = model.findOwners(call);
    const isDuringFreeze = freeze.start < model.callsByKey.get(call.key)[0].start && call.end < freeze.end;
    return isDuringFreeze && owners.length > 0 && owners.filter((owner) => freeze.nodes.includes(owner)).length >= owners.length / 2;
  })).map(({ key, start }) => ({ promise: 'P1', message: 'accepted while no majority could sync', key, start }));
}

function checkRecord(events) {
  const model = new Model(events);
  for (const [name, values] of Object.entries(summarizeRun(model))) console.log(`${name}: ${JSON.stringify(values)}`);
  const violations = [...findViolations(model), ...findUnsyncedAcceptances(model)];
  for (const violation of violations.slice(0, MAX_PRINTED_VIOLATIONS)) console.log(`violation: ${JSON.stringify(violation)}`);
  console.log(`${violations.length} violations in ${model.calls.length} Verify calls`);
  return violations.length === 0;
}

// process.exit runs the handlers that kill the nodes and thaw their disks; a signal's default action would not.
for (const signal of ['SIGINT', 'SIGTERM', 'SIGHUP']) process.on(signal, () => process.exit(2));
try {
  const options = parseOptions();
  if (!process.env[NAMESPACE_MARKER]) process.exit(runInNamespaces());
  process.exit(checkRecord(await recordRun(options)) ? 0 : 1);
} catch (error) {
  console.error(error);
  process.exit(2);
}
