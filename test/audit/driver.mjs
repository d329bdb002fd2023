// What the drivers share: the record's file, its check, and the exit status.
import fs from 'node:fs';
import { parseArgs } from 'node:util';
import { summarizeRun } from './summary.mjs';

const MAX_PRINTED_VIOLATIONS = 20;

export function writeRecord(directory, events) {
  const file = fs.openSync(`${directory}/record.jsonl`, 'w');
  for (const event of events) fs.appendFileSync(file, `${JSON.stringify(event)}\n`);
  fs.closeSync(file);
}

// Returns whether violations is empty.
export function printResult(model, violations) {
  for (const [name, values] of Object.entries(summarizeRun(model))) console.log(`${name}: ${JSON.stringify(values)}`);
  for (const violation of violations.slice(0, MAX_PRINTED_VIOLATIONS)) console.log(`violation: ${JSON.stringify(violation)}`);
  console.log(`${violations.length} violations in ${model.calls.length} Verify calls`, ...new Set(violations.map(({ promise }) => promise)));
  return violations.length === 0;
}

// runAudit resolves to whether the audit has passed.
export async function runAndExit(runAudit) {
  // process.exit runs the handlers that kill the nodes and thaw their disks; a signal's default action would not.
  for (const signal of ['SIGINT', 'SIGTERM', 'SIGHUP']) process.on(signal, () => process.exit(2));
  try {
    process.exit((await runAudit()) ? 0 : 1);
  } catch (error) {
    console.error(error);
    process.exit(2);
  }
}

// Parses the options of a driver that runs scenarios. requiredNames are its options without a default.
export function parseScenarioOptions(requiredNames, allScenarios) {
  const defaults = { ...Object.fromEntries(requiredNames.map((name) => [name, ''])), seed: '1', replicas: '6', scenarios: allScenarios.join() };
  const stringOptions = Object.fromEntries(Object.entries(defaults).map(([name, value]) => [name, { type: 'string', default: value }]));
  const { values } = parseArgs({ options: { ...stringOptions, 'undeclared-anchors': { type: 'boolean' } } });
  for (const name of Object.keys(defaults)) if (!values[name]) throw new Error(`--${name} is required`);
  if (!['5', '6'].includes(values.replicas)) throw new Error(`--replicas is ${values.replicas}, expected 5 or 6`);
  const scenarios = values.scenarios.split(',');
  for (const name of scenarios) if (!allScenarios.includes(name)) throw new Error(`--scenarios has "${name}", expected some of ${allScenarios}`);
  return { ...values, scenarios, replicas: Number(values.replicas) };
}
