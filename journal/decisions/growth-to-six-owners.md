# Growth from five owners to six

## Problem

A group of five tolerates no silent rollback, and the released meshes have five. The group size is in the genesis, a node's group follows from its ID, and
clients take the size from certificates. The plan had four steps: add an owner, renew the certificates, recover each owner once, and then use the counts of six.

## What was built

The address book has the added owners and a *step*. The command signs the next step once every node is ready with the current one, so it has no state of its own,
and needs no new call. A node changes its layout in place: a restart of all five would be a cold start, which needs `resume` on undeclared anchors.

| Choice | Alternative | Why |
|---|---|---|
| A first step in which the added owners run and do not count | Count them as soon as the book lists them | The first node to start would gossip the book, and leave every other group with four of five. |
| Nodes of different sizes exchange only address books | Rely on "four of six include three of five" | That holds only without a silent owner. The model finds a second digest in 24 steps: one owner returns to its memory from before the growth, and coordinates with two owners that lack the record. |
| Clients follow the growth, on one certificate or the votes of three nodes | Restart them | A restart of 10,000 services is an outage. A client that counts four of six may use votes of both sizes, so a false report can only cause holds. With one report, one liar could take a spare owner from a group of five. |
| The command does not wait for renewed certificates | Wait until each node presents one | Each vote names its size, so no verdict depends on them. They matter for receipts from three stolen keys. |

## Evidence

`growthModel` has callers of both sizes, votes that are counted at any later time, disks that return to before the growth, and one silent owner after it.

| Lost disks | States | Result |
|---|---|---|
| 0 | 130,947 | Safe |
| 1 | 952,003 | Safe |
| 3 | 7,808,652 | Safe |
| 1, and only the added owner recovers | 3,107,908 | Safe. With 3 lost disks the search was stopped after 13.6 million states. |

I expected a counterexample without the six recoveries, and there is none: the added owner reads four of the old five, so its refill alone gives every old write a fourth copy.
The recoveries and the stricter count stay as a margin, because the model covers records only, and not Paxos registers or fences.
Their price is that a growing group needs four trusted owners for any recovery.

The simulator grows groups during random faults, and then lets a silent owner return to any earlier image. Three mutants remove the separation of sizes, the client's check and the recoveries.
The first two are detected only by a rollback during the growth: after it, the recoveries have fenced the earlier memory as well.
With twelve idle nodes on four loaded cores, steps 2 to 9 took 1.3 s. The first test on real processes found that the renewal issued certificates with a validity of zero.
