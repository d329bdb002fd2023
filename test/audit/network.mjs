// Partitions the mesh through a proxy on each node's peer port. The proxy
// terminates TLS with the test mesh's own keys to learn which node is dialing.
import { X509Certificate } from 'node:crypto';
import { once } from 'node:events';
import fs from 'node:fs';
import tls from 'node:tls';

const HOST = '127.0.0.1';
// A peer frame is a little-endian length and a message, whose first byte is its kind. A fetch reply carries copied records.
const FRAME_HEADER_BYTES = 4;
const FETCH_REPLY_KIND = 16;

// A renewal changes the certificate, but not the key.
const formatPublicKey = (certificate) => certificate.publicKey.export({ type: 'spki', format: 'pem' });

export function loadCredentials(directory) {
  return Object.fromEntries(['ca', 'cert', 'key'].map((name) => [name, fs.readFileSync(`${directory}/${name}.pem`)]));
}

export class Network {
  #nodesByPublicKey = new Map();
  #proxiesByNode = new Map();
  #connections = new Set();
  #sides = [];
  // By node, how many more fetch replies reach it. Later ones are dropped.
  fetchQuotas = new Map();

  // Makes node listen on internalPort, and serves its published peer port instead.
  async startProxy(node, internalPort) {
    const server = tls.createServer({ requestCert: true, ALPNCallback: ({ protocols }) => protocols[0] }, (inbound) => {
      const [source, secureContext] = this.#nodesByPublicKey.get(formatPublicKey(inbound.getPeerX509Certificate()));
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
    const { internalPort } = this.#proxiesByNode.get(node);
    const configPath = `${node.directory}/config.json`;
    const config = JSON.parse(fs.readFileSync(configPath));
    fs.writeFileSync(configPath, JSON.stringify({ ...config, listen: { ...config.listen, peer: `${HOST}:${internalPort}` } }));
    this.reloadCredentials(node);
    return Number(config.listen.peer.split(':')[1]);
  }

  reloadCredentials(node) {
    const credentials = loadCredentials(node.directory);
    this.#nodesByPublicKey.set(formatPublicKey(new X509Certificate(credentials.cert)), [node, tls.createSecureContext(credentials)]);
    this.#proxiesByNode.get(node).server.setSecureContext(credentials);
  }

  #admitFrame(frame, destination) {
    const quota = this.fetchQuotas.get(destination);
    if (quota === undefined || frame[FRAME_HEADER_BYTES] !== FETCH_REPLY_KIND) return true;
    this.fetchQuotas.set(destination, quota - 1);
    return quota > 0;
  }

  // Returns the bytes after the last complete frame.
  #forwardFrames(data, destination, output) {
    const frames = [];
    while (data.length >= FRAME_HEADER_BYTES && data.length >= FRAME_HEADER_BYTES + data.readUInt32LE()) {
      frames.push(data.subarray(0, FRAME_HEADER_BYTES + data.readUInt32LE()));
      data = data.subarray(frames.at(-1).length);
    }
    output.write(Buffer.concat(frames.filter((frame) => this.#admitFrame(frame, destination))));
    return data;
  }

  #forwardStream(source, input, destination, output) {
    const connection = { source, destination, input };
    this.#connections.add(connection);
    let partialFrame = Buffer.alloc(0);
    input.setNoDelay().on('data', (data) => { partialFrame = this.#forwardFrames(Buffer.concat([partialFrame, data]), destination, output); });
    input.on('error', () => input.destroy()).on('close', () => {
      this.#connections.delete(connection);
      output.destroy();
    });
    this.#applyPartition(connection);
  }

  #applyPartition({ source, destination, input }) {
    if (this.#sides.some((side) => side.includes(source) !== side.includes(destination))) input.pause();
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
