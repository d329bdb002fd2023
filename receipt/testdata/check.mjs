// An implementation of docs/receipts.md that shares no code with the product.
// Usage: node check.mjs CA_FILE RECEIPT_FILE...
// It prints one line per receipt: "valid" with each vote's leaf hash and root, or "invalid" with the cause.
import assert from "node:assert/strict";
import { X509Certificate, createHash, createPublicKey, verify } from "node:crypto";
import { readFileSync } from "node:fs";

const hashParts = (...parts) => createHash("sha256").update(Buffer.concat(parts)).digest();

function encodeInteger(byteCount, value) {
  assert(BigInt(value) >= 0n && BigInt(value) < 1n << BigInt(8 * byteCount), `${value} does not fit in ${byteCount} bytes`);
  return Buffer.from(BigInt(value).toString(16).padStart(2 * byteCount, "0"), "hex");
}

function encodeName(name) {
  assert.match(name, /^[\w.:/-]{1,128}$/);
  return Buffer.concat([encodeInteger(1, name.length), Buffer.from(name)]);
}

function decode32Bytes(text) {
  const value = Buffer.from(text, "base64");
  assert.equal(value.length, 32);
  return value;
}

const importEd25519Key = (text) => createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: decode32Bytes(text).toString("base64url") } });

const encodeKeyAndDigest = (receipt) =>
  Buffer.concat([encodeName(receipt.committee), encodeInteger(8, receipt.epoch), encodeInteger(8, receipt.round), decode32Bytes(receipt.headDigest)]);

function hashLeaf(receipt, vote) {
  return hashParts(
    Buffer.of(0), Buffer.from(`qcmesh/receipt-vote/v${receipt.version}\n`),
    encodeName(receipt.mesh), decode32Bytes(receipt.genesisHash), encodeInteger(1, receipt.replicas),
    receipt.version === 1 ? Buffer.of() : encodeInteger(1, receipt.addedOwnerCount), encodeKeyAndDigest(receipt),
    encodeInteger(1, receipt.threshold), encodeInteger(1, receipt.signers.length), ...receipt.signers.map(decode32Bytes),
    ...receipt.signatures.map((signature) => Buffer.from(signature, "base64")),
    encodeName(receipt.client), encodeInteger(4, vote.node), encodeInteger(8, vote.unixTimeUs),
    encodeInteger(8, vote.registrySize), decode32Bytes(vote.registryHead),
    ...vote.owners.flatMap((owner) => [encodeInteger(8, owner.incarnation), encodeInteger(8, owner.minKeyGeneration)]),
  );
}

// The last hash of a path is the root's other child.
function computeRoot(leaf, index, count, path) {
  if (count === 1) {
    assert.equal(path.length, 0, "the path is too long");
    return leaf;
  }
  assert(path.length > 0, "the path is too short");
  const leftCount = 2 ** Math.floor(Math.log2(count - 1));
  const [sibling, rest] = [decode32Bytes(path.at(-1)), path.slice(0, -1)];
  return index < leftCount
    ? hashParts(Buffer.of(1), computeRoot(leaf, index, leftCount, rest), sibling)
    : hashParts(Buffer.of(1), sibling, computeRoot(leaf, index - leftCount, count - leftCount, rest));
}

const findGenesisHash = (text) => text?.match(/(?:urn:qcmesh:mesh:|qcmesh:\/\/[^/]+\/mesh\/)(\w+)/)?.[1];

function findBinding(vote) {
  const sibling = Buffer.from(vote.path[0] ?? "", "base64");
  if (sibling.toString("latin1", 0, 23) !== "qcmesh/receipt-bind/v1\n") return undefined;
  return { requestID: sibling.readBigUInt64BE(23), isIsolated: sibling[31] !== 0 };
}

function checkVote(authorities, receipt, vote) {
  const der = Buffer.from(vote.nodeCertificate, "base64");
  const certificate = new X509Certificate(der);
  assert(certificate.raw.equals(der), "the certificate has trailing bytes");
  const time = Number(vote.unixTimeUs) / 1000;
  const isValidAtTime = (issued) => Date.parse(issued.validFrom) <= time && time <= Date.parse(issued.validTo);
  assert(isValidAtTime(certificate), "the certificate is not valid at the vote's time");
  const issuer = authorities.find((ca) => isValidAtTime(ca) && certificate.checkIssued(ca) && certificate.verify(ca.publicKey));
  assert(issuer, "unknown CA");
  const alternativeNames = certificate.subjectAltName;
  const isOwnCA = issuer.subject === issuer.issuer && issuer.subject.startsWith("CN=qcmesh CA ");
  for (const stated of [expectedGenesisHash, findGenesisHash(alternativeNames)]) {
    assert(stated === undefined ? isOwnCA : stated === decode32Bytes(receipt.genesisHash).toString("hex"), "another or an unknown mesh");
  }
  const subject = Object.fromEntries(certificate.subject.split("\n").map((line) => line.split("=")));
  assert.deepEqual([subject.OU, subject.CN, subject.serialNumber ?? "0"], ["node", `node-${vote.node}`, vote.keyGeneration]);
  const findCount = (name) => Number(alternativeNames?.match(`URI:(?:urn:qcmesh:${name}:|qcmesh://[^/]+/${name}/)(\\d+)`)?.[1] ?? 0);
  const statedReplicas = findCount("replicas");
  const hasInitialSize = statedReplicas - findCount("added-owners") === receipt.replicas - receipt.addedOwnerCount;
  assert(statedReplicas === 0 || (hasInitialSize && statedReplicas <= receipt.replicas), "the certificate states another group size");

  assert.equal(vote.owners.length, receipt.replicas);
  assert(vote.leafIndex < vote.leafCount && vote.leafCount <= 256, "leafIndex or leafCount is out of range");
  const leaf = hashLeaf(receipt, vote);
  const root = computeRoot(leaf, vote.leafIndex, vote.leafCount, vote.path);
  const message = Buffer.concat([Buffer.from("qcmesh/receipt-root/v1\n"), encodeInteger(2, vote.leafCount), root]);
  const keyMessage = Buffer.concat([Buffer.from("qcmesh/receipt-key/v1\n"), decode32Bytes(vote.signingKey)]);
  assert(verify("sha256", keyMessage, certificate.publicKey, Buffer.from(vote.keySignature, "base64")), "keySignature is false");
  assert(verify(null, message, importEd25519Key(vote.signingKey), Buffer.from(vote.signature, "base64")), "signature is false");
  return { leaf, root, statesReplicas: statedReplicas !== 0 };
}

function locateOwner({ replicas, addedOwnerCount }, { node }) {
  const initialSize = replicas - addedOwnerCount;
  if (node < 1e6) return { group: Math.floor(node / initialSize), slot: node % initialSize };
  const slot = Math.floor(node / 1e6);
  assert(slot >= initialSize && slot < replicas, "the group has no such added owner");
  return { group: node % 1e6, slot };
}

// OpenSSL rejects some signatures that ZIP-215 accepts. Only their signer can make one, and only on purpose.
function checkStatements(receipt) {
  const statement = Buffer.concat([Buffer.from("qcmesh/statement/v1\n"), encodeName(receipt.mesh), encodeKeyAndDigest(receipt)]);
  receipt.signatures.forEach((signature, index) =>
    assert(verify(null, statement, importEd25519Key(receipt.signers[index]), Buffer.from(signature, "base64")), "a signer's signature is false"));
}

function checkReceipt(authorities, receipt) {
  const { version, replicas, addedOwnerCount, signers, signatures, threshold, votes } = receipt;
  assert(version === 2 || (version === 1 && addedOwnerCount === 0), "version is out of range");
  assert.equal(signatures.length, version === 1 ? 0 : signers.length);
  assert(addedOwnerCount < replicas, "addedOwnerCount is out of range");
  assert(replicas >= 1 && replicas <= 9, "replicas is out of range");
  assert(threshold >= 1 && threshold <= signers.length && signers.length <= 32, "threshold or signers is out of range");
  assert.equal(new Set(signers).size, signers.length, "a signer is counted twice");
  checkStatements(receipt);
  const checked = votes.map((vote) => checkVote(authorities, receipt, vote));
  assert.equal(new Set(votes.map((vote) => vote.node)).size, votes.length, "a node has two votes");
  assert(2 * votes.length > replicas, "the votes are no majority");
  assert((votes.length >= 3 && addedOwnerCount === 0) || checked.some((vote) => vote.statesReplicas), "the group size is not confirmed");
  for (const vote of votes) {
    for (const other of votes) {
      const { group, slot } = locateOwner(receipt, other);
      assert.equal(locateOwner(receipt, vote).group, group, "the votes are from two groups");
      assert(vote.registrySize !== other.registrySize || vote.registryHead === other.registryHead, "the registry logs differ");
      assert(BigInt(vote.owners[slot].incarnation) <= BigInt(other.owners[slot].incarnation), "a vote is fenced");
      assert(BigInt(vote.owners[slot].minKeyGeneration) <= BigInt(other.keyGeneration), "a key is revoked");
      const [binding, otherBinding] = [vote, other].map(findBinding);
      assert(!binding || !otherBinding || binding.requestID === otherBinding.requestID, "the votes answer two requests");
      assert(!binding?.isIsolated || Math.abs(vote.unixTimeUs - other.unixTimeUs) <= 10e6, "an isolated owner voted at another time");
    }
  }
  return checked.flatMap(({ leaf, root }) => [leaf.toString("hex"), root.toString("hex")]);
}

const [caPath, ...receiptPaths] = process.argv.slice(2);
const authorities = readFileSync(caPath, "utf8").match(/-----BEGIN[^]+?-----END CERTIFICATE-----/g).map((pem) => new X509Certificate(pem));
const expectedGenesisHash = findGenesisHash(readFileSync(caPath, "utf8"));
for (const path of receiptPaths) {
  try {
    console.log("valid", ...checkReceipt(authorities, { signatures: [], addedOwnerCount: 0, ...JSON.parse(readFileSync(path, "utf8")) }));
  } catch (error) {
    console.log("invalid", error.message.split("\n")[0]);
  }
}
