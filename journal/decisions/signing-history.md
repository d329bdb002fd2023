# The signing history

**Problem.** In a trial as an approver, `sign` signed two payments for one round without a word. That quarantined seven keys permanently and disabled
three committees. The manual told approvers to record each digest, and gave them nothing to do it with.

## Storage

| Option | Result |
|---|---|
| Only the highest round, as in EIP-3076's minimal strategy | Not built. Cosigners get rounds in any order, and it would refuse the late ones. |
| An append-only log | Each command reads all of it. Only hashing 128-byte entries in memory took 0.2 ms for 1,000, 21 ms for 100,000 and 158 ms for a million. |
| bbolt v1.5.0 | Tried with ten commits. After one flipped bit in the newer meta page, the last key was absent, without an error. So was a key with a flipped bit. Both would permit a second digest. |
| A database server, as in Web3Signer | Not built. It can cover two machines, but qcmesh needs no other service. |
| One file per signer and round, created exclusively | Not built. It needs no lock, but cannot refuse several keys as a whole, or hold a digest for an unknown key. |
| One checksummed file per round, replaced under a lock | Chosen. Every truncation of a record, and a flipped bit in any of its bytes, is an error. |

The price is a block and an inode per round, and that a deleted record looks like none. Detecting that needs a tree of hashes over the
records, and a rollback of the whole directory would still pass. The 16 subdirectories are created first, so the loss of one is noticed.
An index in each has since [replaced that tree](../bugs/deleted-history-record-signs-twice.md).

A repeated digest rewrites its record, because the first writer may have been killed between its rename and its sync.

## Location

These were compared by argument.

| Option | Result |
|---|---|
| Beside the key file | Fails for a read-only directory or a key on standard input. A copy of the key gets an empty history, and a hardware key has no file. |
| The mesh directory | Approvers have none, and its default depends on the working directory. |
| `$XDG_STATE_HOME` | A login shell may set it while cron does not, which gives one key two histories. |
| `~/.qcmesh/signing-history`, by public key | Chosen. Without a home directory the command fails. |

## Hardware keys

A check at `--signature` is too late, because the second signature exists by then. `--print-bytes` does not know the key, and requiring
`--public-key` would break the released procedure, in which two keys sign one file. So it records the digest for any key unless keys are named.

## Cost

The median of 200 commands with one key and a new round each, alternating between the three, on three cores of a loaded AMD EPYC VM with ext4.
The large history was written by a separate Python encoder, and the command refused a second digest for one of its rounds. It was in the page cache, and took 402 MiB.

| | Median | p90 |
|---|---|---|
| e26886b, no history | 11.9 ms | 14.2 ms |
| 1 to 200 rounds | 13.8 ms | 16.4 ms |
| 100,000 rounds | 13.4 ms | 15.9 ms |

## Tests

Removing the lock, the file's sync, the directory's sync or the call to `Record` each failed a test. Without the lock,
`TestConcurrentProcessesSignOneDigest` still passed once, and the package's test with goroutines failed. The order of the syncs is checked with strace;
no power loss was simulated. The macOS and Windows builds were compiled and not run.
