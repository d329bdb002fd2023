# Simulating anchors, an operator and silent owners

**Problem.** The six rules make a group's progress depend on a declaration or on an operator, and its safety on a fault bound with two rows. The simulator had neither.
A rolled-back machine had no anchor at all, and most rollback scenarios relied on stored reports or on the client's audit.

## The journal

A journal is an immutable list of store images, each with its end and a chained hash. A start replays it, or finds it missing, mismatched or copied, and keeps the journals of other
data directories until a recovery ends. A process remembers the journal that it last wrote, so a later frame after a memory revert is a comparison of two pointers.

Scenarios take a checkpoint after every commit. With lagging checkpoints a recent backup of `data/` is completed from the journal, and a scenario that wants a stale disk would test nothing. Random schedules use both.

The model follows the contract of `host.Machine`, not the file format. Torn and damaged frames are tested in `internal/storage`.

## The operator

| Option | Result |
|---|---|
| Resume whenever a node asks | Not built: it hides a declared node that waits for no reason, and signs false statements. |
| Resume a group only if no machine of it was rolled back | Not built: one old machine would then force a restore, where a real operator stops that node first. |
| **Sign only for the nodes whose statement is true, and that no declaration covers** | Chosen. The rolled-back node takes part as unvouched, which is the harder case. Any other wait fails the progress check. |

Each scenario in which a node recovers runs twice: with true declarations, and with undeclared anchors and this operator.

Three wrong guesses each failed a few schedules. The operator counted the older copy of a duplicated node as a voter, forgot that a copied journal needs a statement after a
second restart, and knew of a silent revert.

## The fault bound

By default a group keeps a majority of intact disks, and must never ask for a restore. Two other bounds apply to one period of faults:

- **One silent and one stale owner of six.** Both are chosen beforehand, because a fault counts until everything that overlaps it has ended, and the simulator cannot tell when that is.
- **Any number of stale disks,** outside the registry group. The group may then be restored.

The default is narrower than before in groups of even size: 2 stale disks of 6 instead of 3, 1 of 4 instead of 2, and 0 of 2 instead of 1. Rule 2 holds beyond that.
A disk that missed its group's first start, or that a late report may still mark, counts as stale.

## What it found

| Finding | How | Outcome |
|---|---|---|
| An intact, unvouched disk with the longest registry log was set aside, which forced a restore | 1 of 750 restore schedules | Fixed: `TestUnvouchedDiskWithTheLongestLogIsNotSetAside` |
| A fetch from a silent owner returned a registry entry at a reused position, and the healthy peer exited | 1 of 24,000 schedules of six | Fixed: `TestFetchFromASilentOwnerStopsNoPeer` |
| After a silent proposer, three intact but unvouched acceptors each stored an unknown vote, and the registry log stopped | 1 of 6,000 schedules | A hold that needs a restore. The simulator allows it only while two values are possible. |

The checker had a bug of its own. It gave each verdict the first exchange that explained it, which could leave an identical call only an exchange with a proof (seed 50237899 at e26886b). It now searches for a matching.

## Mutants

Each mutant used to run every scenario and 200 schedules. With 400 schedules, that suite took 103 core-seconds at e26886b. The runner now stops at the first violation, and starts with the test that `detectors.json` names. The file only saves time.
A run of 216 mutants took 100 core-minutes, with 17 survivors that each faced every test. A detected mutant costs little more than its build.

Those 17 had survived because a second defence masked the first, or because their scenario no longer reached its situation. For example, a stale disk is no longer copied, so the scenario of
orphaned records had no orphan to skip. Each got a scenario that reaches it, or also lost the second defence. One now breaks only progress.
