# Certificates and wrong clocks

## Problem

A renewal on a machine whose clock was 25 hours ahead produced certificates that started in an hour. Every node adopted its file,
all clients were cut off, and `/readyz` stayed ok. Files of another node were ignored, with no report until the next start failed.

## Options

| Option | Result |
|---|---|
| Backdate by more than 24 hours | Only moves the limit. |
| Compare the clock with the nodes' before renewing | Needs a working mesh, and renewal must also work when every certificate has expired. |
| Refuse a renewal that expires earlier than the current certificate | Blocks the repair of a certificate that a fast clock issued. |
| Start every certificate at the CA's start, and never move a default renewal's expiry earlier | Chosen. A default renewal's period contains the present whenever the old one's did, whatever the clock shows. |

The cost is that a certificate no longer shows when it was issued. A clock that is ahead lengthens a certificate by its error;
an explicit `--validity` shortens it again.

A process also makes the checks of the other end before it adopts files, and repeats them each second, because a rejected
certificate can become valid and `key.pem` can arrive after `cert.pem`. Loading at a start ignores the validity period. An
administrator with an expired certificate must be able to renew, and a node that runs can say why it is not ready.
