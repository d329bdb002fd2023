// Checks the run's receipts after every node has stopped, with the command and with the format's independent implementation.
import { spawnSync } from 'node:child_process';
import fs from 'node:fs';
import { fileURLToPath } from 'node:url';

const INDEPENDENT_CHECKER = fileURLToPath(new URL('../../receipt/testdata/check.mjs', import.meta.url));

export function checkReceiptsOffline(mesh, caPath = `${mesh.directory}/client/ca.pem`) {
  const directory = `${mesh.directory}/receipts`;
  const receipts = mesh.events.map((event) => event.response?.receipt).filter(Boolean);
  fs.mkdirSync(directory);
  const runCheckers = (contents, isAltered) => {
    const names = contents.map((content, index) => {
      const name = `${isAltered ? 'altered-' : ''}${index}.json`;
      fs.writeFileSync(`${directory}/${name}`, JSON.stringify(content));
      return name;
    });
    const options = { cwd: directory, encoding: 'utf8', maxBuffer: Infinity };
    const { status } = spawnSync(mesh.binary, ['receipt', 'verify', '--ca', caPath, ...names], options);
    const validCount = spawnSync(process.execPath, [INDEPENDENT_CHECKER, caPath, ...names], options).stdout.match(/^valid/gm)?.length ?? 0;
    mesh.recordEvent('receiptCheck', { isAltered, receiptCount: names.length, status, validCount });
  };
  runCheckers(receipts, false);
  runCheckers(receipts.slice(0, 1).map((receipt) => ({ ...receipt, round: `${Number(receipt.round) + 1}` })), true);
}
