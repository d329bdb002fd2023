// A backup that follows the mesh through every scenario, without a restart.
import fs from 'node:fs';
import { waitUntil } from '../mesh.mjs';
import { startProcess } from '../services.mjs';

export class Backup {
  constructor(mesh) {
    Object.assign(this, { mesh, directory: `${mesh.directory}-backup`, agentDirectory: `${mesh.directory}-agent`, clientDirectory: `${mesh.directory}-agent/client` });
  }

  async startFollowing() {
    const { mesh } = this;
    await mesh.runCommand(['identity', 'issue', 'auditor/backup', '--output', this.clientDirectory]);
    startProcess(mesh, 'backup', mesh.binary, ['--directory', this.agentDirectory, 'backup', 'create', this.directory, '--follow']).stdout.resume();
  }

  // No scenario rolls the log back, so the backup must have one file, with every entry of an export.
  async requireComplete() {
    const exportPath = `${this.mesh.directory}-registry.jsonl`;
    await this.mesh.runCommand(['registry', 'export', '--output', exportPath]);
    const readEntries = (path) => fs.readFileSync(path, 'utf8').split('\n').slice(1, -1);
    const expectedEntries = readEntries(exportPath);
    const logNames = fs.readdirSync(this.directory).filter((name) => name.startsWith('registry-'));
    if (logNames.length !== 1) throw new Error(`the backup has the logs [${logNames}], expected one`);
    await waitUntil(`the backup to have all ${expectedEntries.length} entries`, () => {
      const entries = readEntries(`${this.directory}/${logNames[0]}`);
      return expectedEntries.every((entry, index) => entry === entries[index]);
    });
    await this.mesh.runCommand(['backup', 'verify', this.directory]);
  }
}
