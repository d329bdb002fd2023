# A missing or older revocation file clears nothing

**Problem.** A checker could not tell a mesh without removals from a lost `revoked-nodes.json`, and passed the receipts of replaced machines. The options were compared by argument, and only the chosen ones were built.

| Option | Result |
|---|---|
| Always write the file, and always require it | It breaks every checker of a mesh that has never removed a node. An outdated empty file gives the same wrong answer as a missing one. |
| Read the address book beside the CA file | It needs the authority's key and both formats of the book, has no time for a retired group, and helps no client directory. |
| Keep the file in `admin/` too | Chosen. It is the only directory that a recovery needs, and the times of earlier removals now survive the loss of `client/`. |
| Mark each CA file that is written after a removal | Chosen. The mark is a comment, which PEM parsers skip, and it travels with the one file that every checker has. |

**Limit.** A checker whose CA file and revocation file both precede a removal has the same input as before it, so no offline check can differ.

## Running clients

| Option | Result |
|---|---|
| Replace the revocations with each new file | A deployment that puts back an older file would admit the removed machines. |
| Add a version, and take only newer files | Released clients reject an unknown field. A newer file from an outdated `admin/` can also lack a revocation. |
| Keep the highest minimum of each node | Chosen. A revocation that `--reinstate` or `topology activate` withdraws stays until the client restarts, which costs holds and never an acceptance. |

A check in the handshake alone was not enough: a client keeps its connections to removed machines that never stopped.
