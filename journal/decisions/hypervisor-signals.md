# Signals of stock hypervisors

## Problem

A node read only VMClock's generation counter. Firecracker offers that, QEMU's VMClock has only the disruption marker, and other hypervisors have at most VMGenID.
So the protection against memory snapshots was off nearly everywhere, and nothing said so. A model found that by reading the hypervisors' sources.

## Options

| Signal | Verdict |
|---|---|
| The disruption marker | Used where the counter is missing. Beside the counter it would add only live migrations. |
| VMGenID's value | Linux gives it to no process. |
| The uevent `NEW_VMGENID` | Needs no privilege, but was added in Linux 6.8 and reverted in 6.9. |
| The log record "crng reseeded due to virtual machine fork" | Used. It needs `CAP_SYSLOG` on most distributions, and follows an interrupt, so a request can precede it. |

A live migration changes the marker, and VMGenID too if the destination draws a new one. Marking the disk as stale, as the counter does, would then turn the migration of three owners into a
restore, which is permanent. So both cause a recovery, as a [pause](../bugs/resumed-process.md) does, which asks the anchor, the peers and the witnesses. One mutant ignores the marker, and gets a second acceptance.
Another marks the disk as stale, and fails `TestPauseOfAWholeMeshNeedsNoRestore`. The price is that a revert of all machines of a mesh stays unnoticed, as a revert of all disks does.

## Not run

No machine was reverted or migrated. The tests use files with the kernel's layouts. The systemd unit and the `docker run` command were not started.
