// Records key rotations, revocations, a growth and lying verifiers, and checks the record. See ../README.md.
import fs from 'node:fs';
import { resolve } from 'node:path';
import { RevocationLoad } from '../combined/revocations.mjs';
import { parseScenarioOptions, printResult, runAndExit, writeRecord } from '../driver.mjs';
import { Faults } from '../faults.mjs';
import { Mesh } from '../mesh.mjs';
import { Model } from '../model.mjs';
import { findViolations } from '../promises.mjs';
import { Random } from '../random.mjs';
import { checkReceiptsOffline } from '../receipts.mjs';
import { Workload } from '../workload.mjs';
import { Backup } from './backup.mjs';
import { findDeceptions, Liars } from './liars.mjs';
import { SCENARIOS, Scenarios } from './scenarios.mjs';

const ACTION_RATE = 40;

async function recordRun(options) {
  const directory = resolve(options.output);
  fs.mkdirSync(directory);
  const mesh = new Mesh(resolve(options.binary), resolve(options.relay), `${directory}/mesh`, 2 * options.replicas, options.replicas, !options['undeclared-anchors']);
  mesh.network = null; // The nodes' own TLS connections are under test, so no proxy ends them.
  const createRandom = (name) => new Random(`${name} ${options.seed}`);
  const random = createRandom('scenarios');
  const workload = new Workload(mesh, createRandom('workload'));
  const faults = new Faults(mesh, createRandom('faults'));
  const revocations = new RevocationLoad(mesh, workload, createRandom('revocations'));
  const backup = new Backup(mesh);
  const scenarios = new Scenarios(mesh, faults, workload, revocations, backup, random);
  const liars = new Liars(mesh, resolve(options.liar), faults, workload, createRandom('liars'));
  const runScenarios = async () => {
    for (const name of random.drawSample(options.scenarios.filter((scenario) => scenario !== 'lieToClients'))) {
      const group = random.drawSample(random.drawElement(mesh.groups));
      const { start } = mesh.recordEvent('fault', { name, nodes: group.map((node) => node.id) });
      await scenarios[name](group);
      await mesh.waitUntilReady(mesh.nodes);
      await workload.waitUntilServicesDecide();
      console.log(`${name}: ${Math.round(performance.now() - start)} ms`);
    }
  };
  const faultPhase = new AbortController();
  try {
    await mesh.startMesh();
    await backup.startFollowing();
    await workload.runHealthyPhase();
    await workload.runScriptedPhase();
    await faults.snapshotDisks(mesh.nodes);
    await Promise.all([workload.runFaultPhase(ACTION_RATE, faultPhase.signal), revocations.sendUntilAborted(faultPhase.signal), runScenarios().finally(() => faultPhase.abort())]);
    if (options.scenarios.includes('lieToClients')) await liars.lieToClients();
    await workload.runFinalPhase();
    await backup.requireComplete();
    await mesh.stopResuming();
    await backup.recoverFromDisaster(workload, scenarios.replacedIds);
    await mesh.stopNodes(mesh.nodes);
    checkReceiptsOffline(mesh, scenarios.receiptCaPath);
  } catch (error) {
    mesh.recordEvent('failure', { message: `${error.stack}\n${error.stdout ?? ''}` });
  }
  writeRecord(directory, mesh.events);
  return mesh.events;
}

await runAndExit(async () => {
  const model = new Model(await recordRun(parseScenarioOptions(['binary', 'relay', 'liar', 'output'], [...SCENARIOS, 'lieToClients'])));
  return printResult(model, [...findDeceptions(model), ...findViolations(model)]);
});
