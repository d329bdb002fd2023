// A backup that follows the mesh through every scenario, without a restart.
import fs from 'node:fs';
import { waitUntil } from '../mesh.mjs';
import { startProcess, stopProcess } from '../services.mjs';

export class Backup {
  constructor(mesh) {
    Object.assign(this, { mesh, directory: `${mesh.directory}-backup`, agentDirectory: `${mesh.directory}-agent`, clientDirectory: `${mesh.directory}-agent/client` });
  }

  async startFollowing() {
    const { mesh } = this;
    await mesh.runCommand(['identity', 'issue', 'auditor/backup', '--output', this.clientDirectory]);
    this.follower = startProcess(mesh, 'backup', mesh.binary, ['--directory', this.agentDirectory, 'backup', 'create', this.directory, '--follow']);
    this.follower.stdout.resume();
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

  // Every disk, anchor and journal is lost. The checker requires each earlier proof and revocation in the lists afterwards.
  async recoverFromDisaster(workload, replacedIds) {
    const { mesh } = this;
    await stopProcess(this.follower);
    await mesh.stopNodes(mesh.nodes);
    for (const path of [`${mesh.directory}/admin/journal`, ...mesh.nodes.flatMap((node) => [node.dataDirectory, mesh.getAnchorDirectory(node)])]) fs.rmSync(path, { recursive: true });
    await mesh.runCommand(['backup', 'import', this.directory, '--confirm-replaced-key']);
    mesh.startNodes(mesh.nodes);
    await Promise.all(mesh.nodes.map((node) => waitUntil(`${node.id} to listen`, async () => (await mesh.callMethod(node, 'GetStatus', {})).response)));
    await mesh.runCommand(['restore', '--all', ...(replacedIds.length > 0 ? ['--confirm-stopped', replacedIds.join()] : [])]);
    await mesh.waitUntilReady(mesh.nodes);
    await workload.waitForStoredEvidence();
    await workload.callUntilDecided('ListEvidence', { listRevocations: true });
    // The checker knows of no restore, so these calls are not recorded.
    for (const release of workload.accepted.slice(-100)) {
      const certificate = workload.signRelease(workload.changeDigest(release), release.members.length);
      let response;
      await waitUntil('a verdict after the restore', async () => {
        ({ response } = await mesh.gateway.sendCall('Verify', { certificate }));
        return response && response.verdict !== 'VERDICT_HOLD';
      });
      if (response.reason !== 'REASON_SEALED') throw new Error(`a second digest for ${JSON.stringify(release.statement)} got ${response.reason}, expected REASON_SEALED`);
    }
  }
}
