# A caller takes the verdicts of replaced machines (narrowed)

**Found** by a tester, a model, with `open/replaced_machines_sign_receipts.py`. All five old machines of a group ran again, and accepted a second digest.

**Cause.** A caller learned revocations only from nodes, and these nodes knew of none.

**Fix.** `identity issue` and every change of the address book write `revoked-nodes.json` to the client directory. The Go client, the gateway, `verify` and the other commands
reject those keys in the handshake, so they get no verdict and no receipt from such machines.

**Why the rest is impossible.** The old machines have the state of a mesh that was switched off before the replacements, and they exchange only messages that such a mesh exchanges. That mesh must
start after a power loss, so they start too. A caller with only its earlier files sees the same bytes in both cases, and must accept in one of them. Only a lease from the authority would separate them,
and it would stop every mesh whose authority key is offline. The script's JSON client reads only `ca.pem`, so the script still fails. An offline check of a receipt cannot help either:
receipts from before a replacement must stay valid, and whoever has the old keys chooses the time in them. What remains is to wipe replaced machines, or to rotate the CA.

**Cost.** A node that a rotation reinstates is rejected by clients that keep the older file.

**Test.** `TestNewClientRejectsReplacedMachines`.
