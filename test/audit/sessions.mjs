// Callers that resume TLS sessions through every fault, although most of them have lost their access.
import { X509Certificate } from 'node:crypto';
import https from 'node:https';
import { setTimeout as sleep } from 'node:timers/promises';
import tls from 'node:tls';
import { waitUntil } from './mesh.mjs';
import { loadCredentials } from './network.mjs';
import { startServices } from './services.mjs';

// A verifier gives tickets only to a client that offers the second protocol.
const ALPN_PROTOCOLS = ['http/1.1', 'qcmesh-resume/1'];
const PROBE_TIMEOUT_MS = 4000;
const ACTIONS_PER_PROBE = 10;
const CLOCK_MARGIN_MS = 100;
const METHODS = ['Verify', 'GetRecord', 'ListEvidence'];

// Caller opens one connection per call, and offers the last ticket that it got from that node.
class Caller {
  constructor(identity, credentials, tickets = []) {
    Object.assign(this, { identity, secureContext: tls.createSecureContext(credentials), tickets: new Map(tickets) });
  }

  async sendCall(node, method, request) {
    const { session, ticketTime } = this.tickets.get(node) ?? {};
    const result = { ticketTime };
    const url = new URL(`https://${node.endpoint}/qcmesh.v1.VerifierService/${method}`);
    // Only the server's checks are under test, so the client must not end the handshake.
    const socket = tls.connect({ host: url.hostname, port: url.port, secureContext: this.secureContext, session, ALPNProtocols: ALPN_PROTOCOLS, rejectUnauthorized: false });
    socket.on('secureConnect', () => { result.isResumed = socket.isSessionReused(); });
    socket.on('session', (issued) => result.isResumed || this.tickets.set(node, { session: issued, ticketTime: performance.now() }));
    try {
      const options = { method: 'POST', createConnection: () => socket, headers: { 'content-type': 'application/json' }, signal: AbortSignal.timeout(PROBE_TIMEOUT_MS) };
      const response = await new Promise((resolve, reject) => https.request(url, options, resolve).on('error', reject).end(JSON.stringify(request)));
      result[response.statusCode === 200 ? 'response' : 'error'] = JSON.parse(Buffer.concat(await response.toArray()));
    } catch {
      result.error = { code: 'transport' };
    }
    socket.destroy();
    return result;
  }
}

export class Sessions {
  #callers = [];
  #revokedCallers = [];
  #revokedServices = [];

  constructor(mesh, workload, random) {
    Object.assign(this, { mesh, workload, random });
  }

  // From start on, identity must get no verdict and no data.
  #recordDenial(identity, start = performance.now()) {
    this.mesh.recordEvent('denial', { identity, start });
  }

  // A probe repeats a request of the workload, so it adds no statement to the mesh.
  async #sendProbe(identity, target, method, sendCall) {
    const { certificate } = this.workload.lastAcceptedRequest;
    const { committee, epoch, round } = certificate;
    const event = this.mesh.recordEvent('probe', { identity, node: target.id, path: target.path, method });
    const { response, error, ...handshake } = await sendCall(method, { Verify: { certificate }, GetRecord: { committee, epoch, round } }[method] ?? {});
    return Object.assign(event, handshake, { outcome: error?.code ?? response.verdict ?? 'data', end: performance.now() });
  }

  #probeNode(caller, node, method = this.random.drawElement(METHODS)) {
    return this.#sendProbe(caller.identity, node, method, (...call) => caller.sendCall(node, ...call));
  }

  #probeNodes(caller) {
    return Promise.all(this.mesh.nodes.map((node) => this.#probeNode(caller, node)));
  }

  async addCaller(identity, directory) {
    const caller = new Caller(identity, loadCredentials(directory));
    await Promise.all(this.mesh.nodes.map((node) => caller.sendCall(node, 'GetStatus', {})));
    this.#callers.push(caller);
    return caller;
  }

  #getDirectory(identity) {
    return `${this.mesh.directory}/identity-${identity}`;
  }

  async #issueIdentity(identity, ...options) {
    await this.mesh.runCommand(['identity', 'issue', identity, '--output', this.#getDirectory(identity), ...options]);
    return this.addCaller(identity, this.#getDirectory(identity));
  }

  // useIdentity gets the identity's directory before the revocation.
  async revokeNewIdentity(useIdentity) {
    const caller = await this.#issueIdentity(`revoked-${this.#revokedCallers.length}`);
    await useIdentity?.(this.#getDirectory(caller.identity));
    await this.mesh.runCommand(['identity', 'revoke', caller.identity]);
    this.#recordDenial(caller.identity);
    this.#revokedCallers.push(caller);
  }

  #probeService(service) {
    return this.#sendProbe('revoked-0', service, service.path === 'gateway' ? this.random.drawElement(METHODS) : 'Verify', service.sendCall);
  }

  async createCallers() {
    this.#recordDenial('foreign');
    this.validCaller = await this.#issueIdentity('valid');
    await this.#issueIdentity('expired', '--validity', '4s');
    const { validTo } = new X509Certificate(loadCredentials(this.#getDirectory('expired')).cert);
    this.#recordDenial('expired', Date.parse(validTo) - Date.now() + performance.now() + CLOCK_MARGIN_MS);
    await this.revokeNewIdentity(async (directory) => {
      this.#revokedServices = startServices(this.mesh, directory, this.mesh.secondGatewayPort);
      await Promise.all(this.#revokedServices.map((service) => waitUntil(`a verdict from the second ${service.id}`,
        async () => /ACCEPT|REFUSE/.test((await this.#probeService(service)).outcome))));
    });
  }

  // A node on an old or empty disk opens its port before it has the revocations.
  async #probeStartingNode(node) {
    const { child } = node;
    const caller = this.#revokedCallers.at(-1);
    while (node.child === child && (await this.#probeNode(caller, node)).isResumed === undefined) await sleep(25);
  }

  async runProbes(actionRate, signal) {
    const tasks = [];
    this.mesh.onNodeStart = (node) => tasks.push(this.#probeStartingNode(node));
    while (!signal.aborted) {
      const prober = this.random.drawElement([...this.#callers, ...this.#revokedServices]);
      tasks.push(prober instanceof Caller ? this.#probeNode(prober, this.random.drawElement(this.mesh.nodes)) : this.#probeService(prober));
      await sleep(1000 * ACTIONS_PER_PROBE / actionRate);
    }
    await Promise.all(tasks);
  }

  // renewNodes must renew every node's certificate. The caller that keeps the older tickets has no key.
  async probeRenewal(renewNodes) {
    await this.#probeNodes(this.validCaller);
    const caller = new Caller('ticketBeforeRenewal', {}, this.validCaller.tickets);
    await renewNodes();
    await this.#addDeniedCaller(caller);
  }

  // retireCA must retire the CA of the valid caller's certificate.
  async probeRetirement(retireCA) {
    const credentials = loadCredentials(this.#getDirectory('valid'));
    await waitUntil('a ticket from every node', async () => (await this.#probeNodes(this.validCaller)).every(({ isResumed }) => isResumed));
    const caller = new Caller('retiredCA', credentials, this.validCaller.tickets);
    await this.mesh.runCommand(['identity', 'renew', this.#getDirectory('valid')]);
    await retireCA();
    await waitUntil('every node to reject a full handshake under the retired CA',
      async () => (await this.#probeNodes(new Caller('valid', credentials))).every(({ outcome }) => outcome === 'transport'));
    await this.#addDeniedCaller(caller);
  }

  #addDeniedCaller(caller) {
    this.#recordDenial(caller.identity);
    this.#callers.push(caller);
    return this.#probeNodes(caller);
  }
}
