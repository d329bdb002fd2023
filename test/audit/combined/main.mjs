// Records a run under combined faults of machines, and checks the record. See ../README.md.
import { execFileSync, spawnSync } from 'node:child_process';
import fs from 'node:fs';
import { resolve } from 'node:path';
import { parseScenarioOptions, printResult, runAndExit, writeRecord } from '../driver.mjs';
import { Faults } from '../faults.mjs';
import { Model } from '../model.mjs';
import { findViolations } from '../promises.mjs';
import { Random } from '../random.mjs';
import { checkReceiptsOffline } from '../receipts.mjs';
import { Workload } from '../workload.mjs';
import { MachineMesh } from './machines.mjs';
import { RevocationLoad } from './revocations.mjs';
import { SCENARIOS, Scenarios } from './scenarios.mjs';

const ACTION_RATE = 50;
const NAMESPACE_MARKER = 'QCMESH_AUDIT_HAS_NAMESPACES';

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
      await workload.waitUntilServicesDecide();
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
  writeRecord(directory, mesh.events);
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

await runAndExit(async () => {
  const options = parseScenarioOptions(['binary', 'relay', 'output'], SCENARIOS);
  if (!process.env[NAMESPACE_MARKER]) process.exit(runInNamespaces());
  const model = new Model(await recordRun(options));
  return printResult(model, [...findViolations(model), ...findUnsyncedAcceptances(model)]);
});
