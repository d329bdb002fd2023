// Signs a release for the committee of `qcmesh up --example`, asks the mesh for a
// verdict and prints what a payment service must do. It needs only Node.js 18.
import { createHash, createPrivateKey, createPublicKey, randomInt, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { Agent, request } from "node:https";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const MESH_NAME = "local";
const COMMITTEE = "example";
const EPOCH = 1n;
const TIMEOUT_MS = 30_000;
const ATTEMPT_TIMEOUT_MS = 2_500; // a verifier answers within 2 s
const RETRY_DELAY_MS = 50;

function encodeName(name) {
  return Buffer.concat([Buffer.of(name.length), Buffer.from(name)]);
}

function encodeUint64(value) {
  const bytes = Buffer.alloc(8);
  bytes.writeBigUInt64BE(value);
  return bytes;
}

// The approvers' part. In production each holds only its own key.
function signRelease(round, release, keyPaths) {
  const headDigest = createHash("sha256").update(release).digest();
  const signedBytes = Buffer.concat([
    Buffer.from("qcmesh/statement/v1\n"),
    encodeName(MESH_NAME),
    encodeName(COMMITTEE),
    encodeUint64(EPOCH),
    encodeUint64(round),
    headDigest,
  ]);
  const signatures = keyPaths.map((path) => {
    const privateKey = createPrivateKey(readFileSync(path));
    const publicKey = Buffer.from(createPublicKey(privateKey).export({ format: "jwk" }).x, "base64url");
    return { publicKey: publicKey.toString("base64"), signature: sign(null, signedBytes, privateKey).toString("base64") };
  });
  // 64-bit integers are strings, because a JavaScript number has only 53 bits.
  return { committee: COMMITTEE, epoch: `${EPOCH}`, round: `${round}`, headDigest: headDigest.toString("base64"), signatures };
}

async function postCertificate(agent, endpoint, certificate) {
  const response = await new Promise((resolve, reject) => {
    request(`https://${endpoint}/qcmesh.v1.VerifierService/Verify`, {
      agent,
      method: "POST",
      headers: { "content-type": "application/json" },
      signal: AbortSignal.timeout(ATTEMPT_TIMEOUT_MS),
    })
      .on("response", resolve)
      .on("error", reject)
      .end(JSON.stringify({ certificate }));
  });
  const body = await text(response);
  if (response.statusCode !== 200) {
    throw Object.assign(new Error(`HTTP status ${response.statusCode}: ${body}`), { isPermanent: response.statusCode < 500 });
  }
  return JSON.parse(body);
}

// Tries the verifiers in turn until one accepts or refuses. A timeout is a hold.
async function verifyCertificate(clientDirectory, certificate) {
  const readFile = (name) => readFileSync(join(clientDirectory, name));
  const agent = new Agent({ ca: readFile("ca.pem"), cert: readFile("cert.pem"), key: readFile("key.pem"), keepAlive: true });
  const { endpoints } = JSON.parse(readFile("config.json"));
  const deadline = performance.now() + TIMEOUT_MS;
  for (let index = randomInt(endpoints.length); ; index++) {
    const result = await postCertificate(agent, endpoints[index % endpoints.length], certificate).catch((error) => {
      if (error.isPermanent) throw error;
      return { verdict: "VERDICT_HOLD", message: error.message, retryAfterMs: RETRY_DELAY_MS };
    });
    if (result.verdict !== "VERDICT_HOLD" || performance.now() > deadline) return result;
    await sleep(result.retryAfterMs * (1 + Math.random()));
  }
}

function chooseAction(result) {
  if (result.verdict === "VERDICT_ACCEPT") return "pay";
  if (result.verdict !== "VERDICT_REFUSE") return "retry";
  return result.possiblyAcceptedDigests?.length || result.historyIncomplete ? "reconcile" : "do not pay";
}

const [clientDirectory, round, release, ...keyPaths] = process.argv.slice(2);
if (keyPaths.length === 0 || !/^\d+$/.test(round)) {
  console.error("usage: node verify.mjs CLIENT_DIRECTORY ROUND RELEASE KEY_FILE...");
  process.exit(1);
}
const result = await verifyCertificate(clientDirectory, signRelease(BigInt(round), release, keyPaths));
console.log(`${chooseAction(result)}: ${result.message}`);
process.exitCode = result.verdict === "VERDICT_ACCEPT" ? 0 : 1;
