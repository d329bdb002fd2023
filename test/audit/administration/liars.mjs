// P9: a minority of one group's owners colludes to make the Go client and the gateway accept forgeries.
import { once } from 'node:events';
import fs from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { replaceDirectory } from '../faults.mjs';
import { isAccepted } from '../model.mjs';
import { createArray } from '../random.mjs';
import { startProcess, startRelay, stopProcess } from '../services.mjs';
import { MESH_NAME, signStatement } from '../statement.mjs';

// See ../liar/forger.go. Every liar also endorses every certificate.
const LIES = ['falsePrecheck', 'lowThreshold', 'falseMeshName', 'smallGroup', 'smallGroup,falseAddresses'];
const HIDDEN_HOST = '127.0.0.3';
const MEMBER_COUNT = 5;
const THRESHOLD = 4;
const FORGERY_BATCH_COUNT = 4;

// P9 allows false refusals and statuses, so the other checks see these calls as unanswered.
export function findDeceptions(model) {
  const accepted = model.calls.filter((call) => call.lies && isAccepted(call.deceivedResult) && call.validSigners.length < call.committee.threshold);
  const violations = accepted.filter((call) => !call.hasLyingMajority)
    .map(({ node, key, lies, situation }) => ({ promise: 'P9', message: `accepted a forgery with the lies ${lies}, ${situation}`, node, key }));
  const isControlMissed = model.calls.some((call) => call.hasLyingMajority) && accepted.length === violations.length;
  return isControlMissed ? [...violations, { promise: 'P9', message: 'a majority of liars deceived no client, so the lies have no effect' }] : violations;
}

export class Liars {
  #forgeries = [];

  constructor(mesh, binary, faults, workload, random) {
    Object.assign(this, { mesh, binary, faults, workload, random, newClientDirectory: `${mesh.directory}/new-client` });
  }

  async lieToClients() {
    const { mesh, workload } = this;
    mesh.phase = 'lies';
    const lines = [];
    this.committee = workload.createCommittee(lines, createArray(MEMBER_COUNT, () => workload.createSigner(lines, [])), THRESHOLD);
    lines.at(-1).committee.stripeCount = 1;
    await mesh.applyRegistry(lines);
    const { certificate } = this.#createRelease();
    await workload.callUntilDecided('Verify', { certificate });
    const { committee, epoch, round } = certificate;
    await workload.callUntilDecided('GetRecord', { committee, epoch, round });
    const { owners } = mesh.events.findLast((event) => event.type === 'GetRecord').response;
    // An added owner never had a certificate for a group of five, so it comes last.
    const nodes = owners.map((id) => mesh.nodes.find((node) => node.id === id));
    const group = [...this.random.drawSample(nodes.slice(0, 5)), ...nodes.slice(5)];
    const liarCount = Math.floor(group.length / 2);

    await this.#runWhileHidden(group.slice(0, liarCount), async () => {
      for (const lies of LIES) {
        await this.#runWhileLying(group.slice(0, liarCount), lies, async () => {
          await this.#sendForgeries({ lies, situation: 'while the honest owners run' });
          await this.faults.runWhilePaused(group.slice(liarCount), () => this.#sendForgeries({ lies, situation: 'while the honest owners are paused' }));
          await mesh.waitUntilReady(group.slice(liarCount));
        });
      }
    });
    const majority = group.slice(0, liarCount + 1);
    await this.#runWhileHidden(majority, () => this.#runWhileLying(majority, 'none', () => this.#sendForgeries({ lies: 'none', hasLyingMajority: true })));

    // The lies must leave no trace: each forgery is refused, and its key is free for another digest.
    await workload.waitUntilServicesDecide();
    for (const { release, forgery } of this.random.drawSample(this.#forgeries, 150)) {
      await workload.callUntilDecided('Verify', { certificate: forgery });
      if (release) await workload.callUntilDecided('Verify', { certificate: workload.signRelease(workload.changeDigest(release), MEMBER_COUNT) });
    }
  }

  #createRelease() {
    const release = this.workload.createRelease(this.committee);
    return { release, certificate: this.workload.signRelease(release, MEMBER_COUNT) };
  }

  // Moves the nodes' API listeners to another host, which frees their published addresses.
  async #runWhileHidden(nodes, action) {
    const restartWithConfigs = async (configs) => {
      await this.mesh.stopNodes(nodes, 'SIGTERM');
      nodes.forEach((node, index) => fs.writeFileSync(`${node.directory}/config.json`, JSON.stringify(configs[index])));
      this.mesh.startNodes(nodes);
    };
    const configs = nodes.map((node) => JSON.parse(fs.readFileSync(`${node.directory}/config.json`)));
    nodes.forEach((node, index) => { node.endpoint = configs[index].listen.api; node.hiddenEndpoint = node.endpoint.replace(/.*:/, `${HIDDEN_HOST}:`); });
    await restartWithConfigs(configs.map((config, index) => ({ ...config, listen: { ...config.listen, api: nodes[index].hiddenEndpoint } })));
    await action();
    await restartWithConfigs(configs);
    await this.mesh.waitUntilReady(nodes);
  }

  // A liar of a grown group presents its certificate from before the growth.
  async #runWhileLying(nodes, lies, action) {
    const { mesh } = this;
    const children = nodes.map((node) => startProcess(mesh, `liar-${node.id}`, this.binary, [
      '--node-directory', (lies.includes('smallGroup') && node.directoryBeforeGrowth) || node.directory, '--client-directory', `${mesh.directory}/admin`,
      '--listen', node.endpoint, '--node', node.hiddenEndpoint, '--mesh', MESH_NAME, '--lies', lies,
    ]));
    await Promise.all(children.map((child) => once(child.stdout, 'data')));
    await mesh.waitUntilReady(nodes);
    await replaceDirectory(`${mesh.directory}/client`, this.newClientDirectory);
    const config = JSON.parse(fs.readFileSync(`${this.newClientDirectory}/config.json`));
    fs.writeFileSync(`${this.newClientDirectory}/config.json`, JSON.stringify({ ...config, endpoints: nodes.map((node) => node.endpoint) }));
    await action();
    await Promise.all(children.map(stopProcess));
  }

  // Returns signatures for another digest, signatures for another mesh, and too few authentic ones.
  #createForgeries() {
    const [first, second, third] = createArray(3, () => this.#createRelease());
    const forgeries = [
      { release: first.release, forgery: { ...first.certificate, ...this.workload.changeDigest(first.release).statement } },
      { release: second.release, forgery: { ...second.certificate, signatures: this.committee.members.map((member) => signStatement(member, { ...second.release.statement, mesh: 'local' })) } },
      { forgery: this.workload.signRelease(third.release, THRESHOLD - 1) },
    ];
    this.#forgeries.push(...forgeries);
    return forgeries.map(({ forgery }) => forgery);
  }

  // The gateway and the first relay have run since before the lies. The second relay is new, and asks a liar first.
  // Valid certificates give the clients the key tables that a precheck needs.
  async #sendForgeries(labels) {
    const { mesh } = this;
    const newRelay = { ...startRelay(mesh, mesh.relayBinary, 'direct', this.newClientDirectory), id: 'new-direct' };
    const services = [...mesh.services.filter(({ path }) => path !== 'coordinated'), newRelay];
    const sendCertificate = async (service, certificate) => {
      const event = await mesh.callMethod(service, 'Verify', { certificate }, labels);
      Object.assign(event, { deceivedResult: { response: event.response, error: event.error }, response: undefined, error: { code: 'unavailable' } });
    };
    const calls = [];
    for (let index = 0; index < FORGERY_BATCH_COUNT; index++) {
      calls.push(...services.flatMap((service) => [...this.#createForgeries(), this.#createRelease().certificate].map((certificate) => sendCertificate(service, certificate))));
      await sleep(250);
    }
    await Promise.all(calls);
    await stopProcess(newRelay.child);
  }
}
