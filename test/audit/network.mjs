// Partitions the mesh through a proxy on each node's peer port. The proxy
// terminates TLS with the test mesh's own keys to learn which node is dialing.
import { X509Certificate } from 'node:crypto';
import { once } from 'node:events';
import fs from 'node:fs';
import tls from 'node:tls';

const HOST = '127.0.0.1';
const THROTTLED_BYTES_PER_MS = 150;

export function loadCredentials(directory) {
  return Object.fromEntries(['ca', 'cert', 'key'].map((name) => [name, fs.readFileSync(`${directory}/${name}.pem`)]));
}

export class Network {
  #nodesByFingerprint = new Map();
  #proxiesByNode = new Map();
  #connections = new Set();
  #sides = [];
  #throttledNodes = [];
  #cutLinks = [];

  // Makes node listen on internalPort, and serves its published peer port instead.
  async startProxy(node, internalPort) {
    const server = tls.createServer({ requestCert: true, ALPNCallback: ({ protocols }) => protocols[0] }, (inbound) => {
      const [source, secureContext] = this.#nodesByFingerprint.get(inbound.getPeerX509Certificate().fingerprint256);
      const outbound = tls.connect({ host: HOST, port: internalPort, secureContext, ALPNProtocols: [inbound.alpnProtocol] });
      this.#forwardStream(source, inbound, node, outbound);
      this.#forwardStream(node, outbound, source, inbound);
    });
    server.on('connection', (socket) => node.child ?? socket.destroy());
    this.#proxiesByNode.set(node, { server, internalPort });
    await once(server.listen(this.adoptNodeDirectory(node), HOST), 'listening');
  }

  // Moves a new node directory behind its proxy, and returns the published peer port.
  adoptNodeDirectory(node) {
    const { server, internalPort } = this.#proxiesByNode.get(node);
    const configPath = `${node.directory}/config.json`;
    const config = JSON.parse(fs.readFileSync(configPath));
    fs.writeFileSync(configPath, JSON.stringify({ ...config, listen: { ...config.listen, peer: `${HOST}:${internalPort}` } }));
    const credentials = loadCredentials(node.directory);
    this.#nodesByFingerprint.set(new X509Certificate(credentials.cert).fingerprint256, [node, tls.createSecureContext(credentials)]);
    server.setSecureContext(credentials);
    return Number(config.listen.peer.split(':')[1]);
  }

  #forwardStream(source, input, destination, output) {
    const connection = { source, destination, input };
    this.#connections.add(connection);
    input.setNoDelay().on('data', (data) => {
      output.write(data);
      if (this.#throttledNodes.includes(destination)) this.#delayInput(connection, data.length / THROTTLED_BYTES_PER_MS);
    });
    input.on('error', () => input.destroy()).on('close', () => {
      this.#connections.delete(connection);
      output.destroy();
    });
    this.#applyPartition(connection);
  }

  #delayInput(connection, delayMs) {
    connection.isDelayed = true;
    this.#applyPartition(connection);
    setTimeout(() => {
      connection.isDelayed = false;
      this.#applyPartition(connection);
    }, delayMs);
  }

  // Limits what each peer connection delivers to nodes, so that a refill takes seconds.
  async runWhileThrottled(nodes, action) {
    this.#throttledNodes = nodes;
    await action();
    this.#throttledNodes = [];
  }

  // Separates the nodes in left from those in right. Both still reach all others.
  async runWhileSeparated(left, right, action) {
    this.#cutLinks = [[left, right], [right, left]];
    this.#setSides(this.#sides);
    await action();
    this.#cutLinks = [];
    this.#setSides(this.#sides);
  }

  #applyPartition({ source, destination, input, isDelayed }) {
    const isCut = this.#cutLinks.some(([sources, destinations]) => sources.includes(source) && destinations.includes(destination));
    if (isDelayed || isCut || this.#sides.some((side) => side.includes(source) !== side.includes(destination))) input.pause();
    else input.resume();
  }

  // Separates each side from all other nodes. Delayed messages arrive when the partition ends.
  addPartition(sides) {
    this.#setSides([...this.#sides, ...sides]);
  }

  removePartition(sides) {
    this.#setSides(this.#sides.filter((side) => !sides.includes(side)));
  }

  #setSides(sides) {
    this.#sides = sides;
    for (const connection of this.#connections) this.#applyPartition(connection);
  }
}
