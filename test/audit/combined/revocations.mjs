// Load on committees whose every certificate needs one signer, so that a missed revocation gives a wrong acceptance.
import { setTimeout as sleep } from 'node:timers/promises';
import { createArray } from '../random.mjs';

const MEMBER_COUNT = 3;
const REQUEST_INTERVAL_MS = 12;

export const createRevocationLine = (id) => ({ revoke: { signer: id } });
export const createParentLine = (id, parent) => ({ lineage: { id, parents: [parent] } });

export class RevocationLoad {
  #targets = [];

  constructor(mesh, workload, random) {
    Object.assign(this, { mesh, workload, random });
  }

  // The committee is on every group.
  createTarget(lines, signer) {
    const committee = this.workload.createCommittee(lines, [signer, ...createArray(MEMBER_COUNT - 1, () => this.workload.createSigner(lines, []))], MEMBER_COUNT);
    lines.at(-1).committee.stripeCount = this.mesh.groups.length;
    return { committee, certificates: [] };
  }

  // Starts the load on a new signer below root. The two other IDs are no ancestors of it.
  async registerSigner() {
    const [root, unrelatedId, revokedId] = createArray(3, () => `root-${this.workload.idCount++}`);
    const lines = [...[root, unrelatedId, revokedId].map((id) => ({ lineage: { id } })), createRevocationLine(revokedId)];
    const signer = this.workload.createSigner(lines, [root]);
    const target = this.createTarget(lines, signer);
    await this.mesh.applyRegistry(lines);
    this.#targets.push(target);
    await sleep(300);
    return { signer, root, unrelatedId, revokedId };
  }

  // Returns a function that revokes a new signer: directly, through an ancestor, or with a late parent that is revoked.
  async prepareRevocation() {
    const { signer, revokedId } = await this.registerSigner();
    const line = this.random.drawElement([...signer.ancestors.map(createRevocationLine), createParentLine(`${signer.id}/machine`, revokedId)]);
    return () => this.mesh.applyRegistry([line]);
  }

  // One request in three repeats an earlier certificate.
  sendCertificate({ committee, certificates }) {
    if (certificates.length > 0 && this.random.drawInteger(0, 2) === 0) return this.workload.sendCertificate(this.random.drawElement(certificates));
    certificates.push(this.workload.signRelease(this.workload.createRelease(committee), MEMBER_COUNT));
    return this.workload.sendCertificate(certificates.at(-1));
  }

  // Most requests are for the latest signer.
  async sendUntilAborted(signal) {
    const calls = [];
    while (!signal.aborted) {
      const target = this.random.drawElement(this.#targets.slice(this.random.drawElement([-1, -1, -1, 0])));
      if (target) calls.push(this.sendCertificate(target));
      await sleep(REQUEST_INTERVAL_MS);
    }
    await Promise.all(calls);
  }
}
