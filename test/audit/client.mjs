// Sends and times API calls on a worker thread. The main thread also runs the TLS proxies, signs and starts
// processes, which can stall its event loop for most of a second.
import http from 'node:http';
import https from 'node:https';
import { createSecureContext } from 'node:tls';
import { isMainThread, parentPort, Worker, workerData } from 'node:worker_threads';
import { loadCredentials } from './network.mjs';

const REQUEST_TIMEOUT_MS = 4000;

export class Client {
  #worker;
  #resolversById = new Map();
  #nextId = 0;

  constructor(credentialDirectory) {
    this.#worker = new Worker(new URL(import.meta.url), { workerData: credentialDirectory });
    this.#worker.on('message', ({ id, result }) => {
      this.#resolversById.get(id)(result);
      this.#resolversById.delete(id);
    });
  }

  // Resolves to either response or error, with connectMs, the time until the TLS connection was ready,
  // and responseMs, the time from then until the last byte or the error.
  postJson(url, request) {
    const id = this.#nextId++;
    this.#worker.postMessage({ id, url, body: JSON.stringify(request) });
    return new Promise((resolve) => this.#resolversById.set(id, resolve));
  }
}

async function sendRequest(agent, url, body) {
  const start = performance.now();
  const result = {};
  let connectedAt = start; // An incomplete handshake counts as response time.
  try {
    const response = await new Promise((resolve, reject) => {
      const options = { method: 'POST', agent, headers: { 'content-type': 'application/json' }, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) };
      const request = (url.startsWith('https:') ? https : http).request(url, options, resolve).on('error', reject);
      request.on('socket', (socket) => {
        if (!request.reusedSocket) socket.prependOnceListener('secureConnect', () => { connectedAt = performance.now(); });
      });
      request.end(body);
    });
    result[response.statusCode === 200 ? 'response' : 'error'] = JSON.parse(Buffer.concat(await response.toArray()));
  } catch (error) {
    result.error = { code: 'transport', message: error.message };
  }
  return { ...result, connectMs: connectedAt - start, responseMs: performance.now() - connectedAt };
}

if (!isMainThread) {
  const tlsAgent = new https.Agent({ secureContext: createSecureContext(loadCredentials(workerData)), keepAlive: true });
  const gatewayAgent = new http.Agent({ keepAlive: true });
  parentPort.on('message', async ({ id, url, body }) => parentPort.postMessage({ id, result: await sendRequest(url.startsWith('https:') ? tlsAgent : gatewayAgent, url, body) }));
}
