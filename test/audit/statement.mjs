// Ed25519 statements, implemented from docs/integration.md. Bytes are base64 strings.
import { createPrivateKey, createPublicKey, sign, verify } from 'node:crypto';

export const MESH_NAME = 'audit';
const PKCS8_PREFIX = Buffer.from('302e020100300506032b657004220420', 'hex');

function encodeStatement({ mesh = MESH_NAME, committee, epoch, round, headDigest }) {
  const integers = Buffer.alloc(16);
  integers.writeBigUInt64BE(BigInt(epoch), 0);
  integers.writeBigUInt64BE(BigInt(round), 8);
  const names = [mesh, committee].flatMap((name) => [Buffer.of(name.length), Buffer.from(name)]);
  return Buffer.concat([Buffer.from('qcmesh/statement/v1\n'), ...names, integers, Buffer.from(headDigest, 'base64')]);
}

export function createSigner(id, seed) {
  const privateKey = createPrivateKey({ key: Buffer.concat([PKCS8_PREFIX, seed]), format: 'der', type: 'pkcs8' });
  const publicKey = Buffer.from(privateKey.export({ format: 'jwk' }).x, 'base64url').toString('base64');
  return { id, privateKey, publicKey };
}

export function signStatement({ privateKey, publicKey }, statement) {
  return { publicKey, signature: sign(null, encodeStatement(statement), privateKey).toString('base64') };
}

const publicKeyObjects = new Map();

export function verifyStatement(statement, { publicKey, signature }) {
  if (!publicKeyObjects.has(publicKey)) {
    const x = Buffer.from(publicKey, 'base64').toString('base64url');
    publicKeyObjects.set(publicKey, createPublicKey({ key: { kty: 'OKP', crv: 'Ed25519', x }, format: 'jwk' }));
  }
  return verify(null, encodeStatement(statement), publicKeyObjects.get(publicKey), Buffer.from(signature, 'base64'));
}
