# A bounded model of the rollback rules

**Problem.** Two reviews of the rollback design had each found a second digest. A prototype model covered recoveries, copies and the journal's comparison.
First starts, restores, the upgrade, statements and a recovering Paxos acceptor were only reasoned. A model that wrote no product code searched those parts on paper
while they were being built, extended the prototype into `internal/testtools/quorummodel`, and then read the code against it.

## What the design got wrong

Each row is now a test: the weakened rule reaches the violation, and the rule as built prevents that trace.

| Rule as designed | Counterexample | Change |
|---|---|---|
| The fence rule reveals a superseded disk. | A majority is restored on new machines. The originals return with true declarations. None has a fence, so they learn a later epoch and accept a second digest. | A disk that has missed a logged restore is replaced. |
| Distrust is stored before any other write. | The new journal is durable, and a crash precedes that write. Or a second loss of `data/` erases it. | Each journal stores its own finding. |
| A mismatching journal is kept until the recovery ends. | The node acknowledges before the deletion is durable, and the old `data/` returns. | The deletion precedes the activation. |
| A declaration vouches for an upgraded store. | `anchor.bin` is outside the declared directory, and returns with an image. | An upgrade always needs a statement, and overwrites `anchor.bin`. |
| A declaration vouches for the disk. | The operator declares the directory after a rollback, to end the hold. | The disk must have been active under the declaration. |
| Boot IDs prevent the replay of a statement. | A memory snapshot keeps the boot ID, or the statement itself. | A pause drops both. |
| A proposer keeps the tied value that three acceptors have. | A stale acceptor recovers and copies the other value, which then has three. | It stores an unknown value. With two holders of each value, the index holds. |
| A first start needs all disks to be new. | One owner finishes first, and the others wait forever. | Each disk that was never active passes the test by itself. |
| A first start needs that no log has an epoch. | The voters are installed again, and the other owners had missed the epoch. | Their fences refute it too. |
| An automatic statement starts a new group. | `admin/` is an old copy, and the intact owners are down. | It replaces no owner's answer. |
| Any epoch refutes a first start. | The epoch is placed before the group's machines boot. | The first epoch waits for the initial groups. |
| A group of two recovers from one trusted owner. | An original returns beside a stale peer. | It needs both, or an active peer. |

The last row was a wrong guess in this review, too: it had proposed that rule. The search refuted it in 474 states.
The search also found that a kept journal must keep its own finding, which the paper review had missed.

Two further findings came from reading the code, and are not in the model. The upgrade dropped the stored reports that revealed a rollback, while `up` signed a statement by itself.
And a first start counted new peers without fencing every owner.

## Results

No safe case has a violation. The times are from two shared cores of a loaded machine, so they are rough.
For copies, c counts the owners with a second machine, i their recoveries, and s the recoveries whose fences arrive one by one.

| Model | Group | Bounds | States | Seconds |
|---|---|---|---|---|
| Requests and recoveries | 6 | One silent and one stale, or any stale; 2 restarts | 15,746,320 | 140 |
| | 6 | Any stale; 3 restarts, one recovery at a time | 18,631,053 | 200 |
| | 6 | A running old copy; 2 restarts | 5,672,892 | 46 |
| | 6 | Barrier; 2 restarts | 1,088,368 | 5 |
| | 5 | Any stale; 3 restarts, one recovery at a time | 3,926,984 | 15 |
| | 7 | Any stale; 2 restarts | 5,163,165 | 40 |
| Copies | 6 | One silent and one stale; c2 i3 s0 | 12,348,718 | 287 |
| | 6 | Any stale; c1 i3 s2 | 7,059,666 | 102 |
| | 6 | Owners without a copy are stale; c2 i2 s2 | 8,092,548 | 93 |
| | 5 | Any stale; c1 i4 s2 | 12,803,207 | 170 |
| | 5, 6 | After a restore; c3 i4 s0 | 4,390 and 22,112 | under 1 |
| First start | 1 to 6 | 2 losses of any set of machines | up to 46,111 | under 1 |
| Paxos | 6 | Silent proposer, one stale acceptor; 2 ballots | 1,631,379 | 9 |
| | 6 | Silent proposer of both ballots | 4,869,760 | 68 |
| | 4 | Silent proposer, one stale acceptor; 3 ballots | 4,759,038 | 37 |
| One node's trust | | Any number of starts and rollbacks, one snapshot; upgrade | 521,975 | 2 |
| Journal | | 8 commits | 21,021 | under 1 |

One case did not finish, and is not in the tests: Paxos in a group of six with a silent proposer, one stale acceptor and 3 ballots. It had no violation after 62,025,025 states and 8 minutes.

The default test searches 47 small cases and replays 48 counterexamples, in 3.3 s of CPU and 30 MB. `-exhaustive` adds 42 large cases, and searches for each counterexample.

## Choices

| Question | Options | Choice |
|---|---|---|
| How does CI check a counterexample whose search takes 20 million states? | Search a smaller group, skip the case, or replay a recorded trace. | Replay. It takes milliseconds, and also shows that the built rule blocks that trace. |
| One model or several? | Two restarts already take 16 million states at the level of messages. | Six models, each coarse where another is fine. One node's model proves the premise of the group models: a trusted disk has all its writes. |
| Is the model tied to the code? | Restate each rule, or call the product. | It calls `quorum.ReadSet`. The other rules need a host, so the simulator checks their code. |
| May a stale disk erase its fences? | One rehearsed backup otherwise marks every intact disk as replaced. | Yes: ignoring the fences of untrusted disks gave no violation within eight bounds, of up to 2.5 million states. |

## What is not covered

- Faults that need two models at once, such as a silent owner during a first start or a restore.
- Witnesses' reports, birth times, salvage, rehearsed machines, the registry log beyond one index, and the reuse of request IDs by a reverted process.
- Groups of seven, except for requests and recoveries. Progress, except for the first start.
- The prototype's variant with copies at the level of messages. Three of its cases had not finished, and it was not moved.

## Real processes

The simulator replaces the journal, so a throwaway script combined the real one with the recovery. In groups of five and six, declared and undeclared, it applied random sequences of faults
to as few voters of an acceptance as suffice for a second digest: rollbacks, deletions and swaps of either directory, changes of the setting, flipped bytes and truncations, with short boots between them.
It then started those nodes beside the owners that had missed the acceptance, and ran `resume` if its statement was true.
In 624 runs, 115 of those groups started, and none accepted the second digest. Each refused it once all nodes ran.
