// Records a run of a real mesh under faults and checks the record. See README.md.
import { execFileSync } from 'node:child_process';
import fs from 'node:fs/promises';
import os from 'node:os';
import { resolve } from 'node:path';
import { parseArgs } from 'node:util';
import { printResult, runAndExit, writeRecord } from './driver.mjs';
import { Faults } from './faults.mjs';
import { MAX_NODE_COUNT, Mesh } from './mesh.mjs';
import { Model } from './model.mjs';
import { runMutations } from './mutations.mjs';
import { MISTAKES, Operator } from './operator.mjs';
import { findViolations } from './promises.mjs';
import { Random } from './random.mjs';
import { checkReceiptsOffline } from './receipts.mjs';
import { Workload } from './workload.mjs';

const INTEGER_DEFAULTS = { seed: 1, duration: 60, nodes: 18, replicas: 6, rate: 200, spray: 5000 };

function parseOptions() {
  const names = [...Object.keys(INTEGER_DEFAULTS), 'binary', 'relay', 'check', 'output'];
  const stringOptions = Object.fromEntries(names.map((name) => [name, { type: 'string' }]));
  const { values } = parseArgs({ options: { ...stringOptions, 'undeclared-anchors': { type: 'boolean' } } });
  for (const [name, defaultValue] of Object.entries(INTEGER_DEFAULTS)) {
    if (!/^[1-9]\d*$/.test(values[name] ?? defaultValue)) throw new Error(`--${name} is "${values[name]}", expected a positive integer`);
    values[name] = Number(values[name] ?? defaultValue);
  }
  if (![5, 6].includes(values.replicas)) throw new Error(`--replicas is ${values.replicas}, expected 5 or 6`);
  if (values.nodes % values.replicas !== 0 || values.nodes > MAX_NODE_COUNT) {
    throw new Error(`--nodes is ${values.nodes}, expected a multiple of ${values.replicas} up to ${MAX_NODE_COUNT}`);
  }
  return values;
}

function buildBinary(source, path) {
  execFileSync('go', ['build', '-o', path, source], { cwd: new URL('../..', import.meta.url), stdio: 'inherit' });
  return path;
}

async function recordRun(options, directory) {
  const binary = resolve(options.binary ?? buildBinary('./cmd/qcmesh', `${directory}/qcmesh`));
  const relayBinary = resolve(options.relay ?? buildBinary('./test/audit/relay', `${directory}/relay`));
  const mesh = new Mesh(binary, relayBinary, `${directory}/mesh`, options.nodes, options.replicas, !options['undeclared-anchors']);
  const workload = new Workload(mesh, new Random(`workload ${options.seed}`));
  const faults = new Faults(mesh, new Random(`faults ${options.seed}`));
  const operator = new Operator(mesh, faults, workload, new Random(`operator ${options.seed}`));
  const mistakes = MISTAKES.map((name) => () => operator.makeMistake(name));
  const faultPhase = new AbortController();
  try {
    await mesh.startMesh();
    await workload.runHealthyPhase();
    await workload.runScriptedPhase();
    await workload.runSprayPhase(options.spray);
    await Promise.all([
      workload.runFaultPhase(options.rate, faultPhase.signal),
      faults.injectFaults(performance.now() + options.duration * 1000, mistakes).finally(() => faultPhase.abort()),
    ]);
    await workload.runFinalPhase();
  } catch (error) {
    mesh.recordEvent('failure', { message: error.stack });
  }
  await mesh.stopResuming();
  await mesh.stopNodes(mesh.nodes);
  checkReceiptsOffline(mesh);
  writeRecord(directory, mesh.events);
  return mesh.events;
}

async function readRecord(path) {
  const events = [];
  for await (const line of (await fs.open(path)).readLines()) events.push(JSON.parse(line));
  return events;
}

// Returns whether the record keeps every promise and the checker catches every mutation of it.
function checkRecord(events) {
  const model = new Model(events);
  if (!printResult(model, findViolations(model))) return false;
  const results = runMutations(events);
  const missed = results.filter((result) => !result.isCaught);
  for (const { promise, description } of missed) console.log(`check ${promise} missed a doctored record: ${description}`);
  console.log(`${results.length - missed.length} of ${results.length} doctored records caught`);
  return missed.length === 0;
}

async function runAudit(options) {
  if (options.check) return checkRecord(await readRecord(options.check));
  if (options.output) await fs.mkdir(options.output);
  const directory = await fs.realpath(options.output ?? await fs.mkdtemp(`${os.tmpdir()}/qcmesh-audit-`));
  console.log(`seed ${options.seed}, ${options.nodes} nodes, ${options.duration} s of faults, output directory ${directory}`);
  const hasPassed = checkRecord(await recordRun(options, directory));
  if (hasPassed && !options.output) await fs.rm(directory, { recursive: true });
  return hasPassed;
}

await runAndExit(() => runAudit(parseOptions()));
