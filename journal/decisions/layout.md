# Package layout

## Problem

The first release had 39 sibling packages, and no rule for their imports. Three imports pointed the wrong way:

- The verifier imported `deployment`, the tool that creates meshes and starts processes, and with it the CA.
- The client imported `signature`, whose root constructed the batch verifier, so every payment service linked this project's assembly.
  It also reached `atomicfile`, which does not build for Windows, through the CA and through the writer of message files.
- `wire` imported the storage engine for three small types.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who enforces the direction of imports? | depguard, with a list of what each layer may import | A list of what it may not, which would allow every new package |
| Where is `signature.Check`? | In the root, so that `protocol` imports no signature assembly | In `batch`, beside the verifier |
| Where are the store's key and position types? | In `storage/locator`, with aliases in `storage` | In `model`, which would put the engine above the mesh's rules |
| One package for `prefetch` and `reuse`? | No. The client links `reuse`, and `prefetch` has assembly. | The plan, which was to merge them |
| How do tests compare values? | `reflect.DeepEqual` decides, and go-cmp prints the difference. | `cmp.Equal`, which defers to `Equal` methods and so is less strict |
| How does a test see a race in a child verifier? | `GORACE` sends reports to files, which `meshtest.Main` reads. | The exit status, because tests kill most children |

The first race runs found no data race. The flood test got holds in one, because the overload policy is sized for a node without the detector.

## Mechanisms without a measured gain

| Mechanism | Outcome |
|---|---|
| Resend suppression | Removed (`bench/rejected/resend-suppression.patch`). hedging-and-overload.md measured the same goodput without it. |
| Batches that wait for half of what is in flight | Kept. It had a measurement after all: 269 and 263 against 237 and 244 µs in scheduling.md. |
| The third tick rate | Kept, and still not measured. With direct votes the coordinator is busy during every commit, so a 25 ms tick could add wake-ups. |

Removing the third tick rate, as a trial, exposed a safety bug. It shifted the timers' phase in `TestResumedGroupHoldsUntilRestore`, which then failed in 57 of 80
runs of three seeds. The first guess was that the change had caused this, because 300 runs of the old code passed. A random delay in the scenario made the old code fail
too, in 3 of 100. The first owner to notice its memory snapshot recovered from peers that had not yet noticed theirs. A scenario
with fixed delays tests one phase of the timers, however many seeds it has.
