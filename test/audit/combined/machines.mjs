// A mesh whose nodes each have an ext4 file system, with the faults of a machine that signals cannot inject.
import { execFile, execFileSync, spawnSync } from 'node:child_process';
import fs from 'node:fs';
import { promisify } from 'node:util';
import { Mesh, waitUntil } from '../mesh.mjs';

export const runProgram = promisify(execFile);

// EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH discards every unsynced write.
const SHUTDOWN_SCRIPT = `import fcntl, os, struct, sys
for path in sys.argv[1:]:
    fcntl.ioctl(os.open(path, os.O_RDONLY), 0x8004587d, struct.pack('I', 2))`;
const FILL_SCRIPT = 'for size in 64M 8M 1M 64K 4K; do while fallocate -l $size "$(mktemp "$0/filler-XXXXXX")"; do :; done; done';

export class MachineMesh extends Mesh {
  #frozenNodes = new Set();
  #tableCount = 0;

  constructor(...meshArguments) {
    super(...meshArguments);
    process.on('exit', () => this.#frozenNodes.forEach((node) => spawnSync('fsfreeze', ['--unfreeze', this.#getMountPoint(node)])));
  }

  // On a plain directory, a freeze or a shutdown would hit the host's file system.
  #getMountPoint({ mountPoint }) {
    if (fs.statSync(mountPoint).dev === fs.statSync(this.directory).dev) throw new Error(`${mountPoint} is not mounted`);
    return mountPoint;
  }

  #createFileSystem(node) {
    const mountPoint = `${this.directory}-disks/${node.id}`;
    fs.mkdirSync(mountPoint, { recursive: true });
    execFileSync('mkfs.ext4', ['-q', '-m', '0', `${mountPoint}.img`, '400M']);
    execFileSync('mount', ['-o', 'loop', `${mountPoint}.img`, mountPoint]);
    execFileSync('mv', [node.directory, `${mountPoint}/node`]);
    fs.symlinkSync(`${mountPoint}/node`, node.directory);
    const config = JSON.parse(fs.readFileSync(`${node.directory}/config.json`));
    if (config.anchorDirectory) {
      config.anchorDirectory = `${mountPoint}/anchors`;
      fs.mkdirSync(config.anchorDirectory);
    }
    fs.writeFileSync(`${node.directory}/config.json`, JSON.stringify(config));
    execFileSync('sync', ['--file-system', mountPoint]);
    Object.assign(node, { mountPoint, apiPort: Number(config.listen.api.split(':')[1]) });
  }

  startNodes(nodes, options) {
    for (const node of nodes) if (!node.mountPoint) this.#createFileSystem(node);
    super.startNodes(nodes, options);
  }

  // Runs a program once per node, with the mount point as its last argument.
  #runOnDisks(nodes, program, programArguments) {
    return Promise.all(nodes.map((node) => runProgram(program, [...programArguments, this.#getMountPoint(node)])));
  }

  syncDisks(nodes) {
    return this.#runOnDisks(nodes, 'sync', ['--file-system']);
  }

  fillDisks(nodes) {
    return this.#runOnDisks(nodes, 'sh', ['-c', FILL_SCRIPT]);
  }

  freeDisks(nodes) {
    return this.#runOnDisks(nodes, 'sh', ['-c', 'rm -f "$0"/filler-*']);
  }

  // A frozen node can still vote for a record that it has synced, so this is no outage.
  async runWhileFrozen(nodes, action) {
    nodes.forEach((node) => this.#frozenNodes.add(node));
    await this.#runOnDisks(nodes, 'fsfreeze', ['--freeze']);
    const event = this.recordEvent('freeze', { nodes: this.nodes.filter((node) => nodes.includes(node) || !node.child).map((node) => node.id) });
    try {
      await action();
    } finally {
      event.end = performance.now();
      await this.#runOnDisks(nodes, 'fsfreeze', ['--unfreeze']);
      nodes.forEach((node) => this.#frozenNodes.delete(node));
    }
  }

  async cutPower(nodes) {
    for (const node of nodes) node.isExitExpected = true;
    await runProgram('python3', ['-c', SHUTDOWN_SCRIPT, ...nodes.map((node) => this.#getMountPoint(node))]);
    await this.stopNodes(nodes);
    await Promise.all(nodes.map(async ({ mountPoint }) => {
      await waitUntil(`umount ${mountPoint}`, () => runProgram('umount', [mountPoint]).then(() => true, () => false));
      await runProgram('mount', ['-o', 'loop', `${mountPoint}.img`, mountPoint]);
    }));
  }

  // Filters the API ports. The field 'dport' matches requests and 'sport' replies. verdict is an nftables statement.
  async runWhileFiltered(nodes, fields, verdict, action) {
    const table = `filter${this.#tableCount++}`;
    const rules = fields.map((field) => `tcp ${field} { ${nodes.map((node) => node.apiPort)} } ${verdict};`).join(' ');
    await runProgram('nft', [`table ip ${table} { chain input { type filter hook input priority 0; ${rules} }; }`]);
    try {
      await action();
    } finally {
      await runProgram('nft', [`delete table ip ${table}`]);
    }
  }

  // Tells the checker that no majority may include nodes.
  async runAsOutage(nodes, action) {
    const outages = nodes.map((node) => this.recordEvent('outage', { node: node.id }));
    await action();
    for (const outage of outages) outage.end = performance.now();
  }

  // Separates nodes from their peers and from the clients, and keeps the connections open.
  runWhileCutOff(nodes, action) {
    return this.runWhilePartitioned([nodes], () => this.runWhileFiltered(nodes, ['dport', 'sport'], 'drop', () => this.runAsOutage(nodes, action)));
  }
}
