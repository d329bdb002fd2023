# A web console

## Problem

The state of a mesh was spread over `status`, `committee`, `evidence list` and `signer show`. At 600 nodes, 2,000 committees and
20,000 signers their output is too long to survey, and none showed a rate or drew a lineage.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who asks the mesh? | Two pollers, every 2 s; viewers read snapshots | A request per page view loads the mesh with its viewers, most during an incident. One poller would stop the map while group 0 is down. |
| How does the registry stay current? | The monitor appends new entries to its own state, and publishes a copy through the snapshot encoding | `registry.State` is not safe for concurrent readers. A shared one would need a lock during network reads. |
| Where are tables filtered? | In the server, 50 rows a response | 50 epochs are 88 kB of JSON, so 2,000 would be 3.5 MB at each change. |
| How much of the lineage is drawn? | A bounded part around one ID, with long paths replaced by one edge | 32,000 nodes, or even 30 columns, have no legible labels. |
| Where is the token? | In the path | Cookies ignore ports, so any other server on localhost would receive it. |
| Layout | Cytoscape.js with dagre, vendored, without a build step | Lineages may have cycles and several parents, which dagre handles. |

The alternatives were rejected by these arguments, and not built.

## Wrong guesses

- `GetStatus` seemed to have the rates. Its counters are only the verdicts of a coordinator, so under 100 certificates a second from
  Go clients they showed about 1. Nodes now also report votes by reason. The pages keep both apart instead of dividing votes by six,
  which would be wrong whenever an owner is down or declines.
- A read that was in flight when three owners of group 0 were paused kept the pages looking current for 19 s. A survey without a majority now cancels it: 7 s.
- Smooth curves for all edges passed behind the nodes of skipped columns, and so suggested false parents. Those edges now keep dagre's route.
- Drawing the first 12 epochs left half of the signers of a real registry without one, as if they were in no committee. Each signer's first epoch now comes first.
- Cytoscape.js inserts an inline style, which the policy forbids, unless an element has its ID. The browser test fails without that ID.

## Measurements

docs/console.md has the times for 600 simulated nodes. The machine (AMD EPYC with IFMA) had a load average of 170 to 270 on 32 cores, so they are pessimistic;
withheld CPU time was not recorded. No real mesh of that size was run.

On a real mesh of 24 nodes, with 2,033 committees, 4,033 epochs and 20,151 signers, the console had 100 MiB resident, and used 65 and 49 ms of CPU in two idle
intervals of 12 s. In those the nodes together used 2,284 and 1,833 ms, and 1,849 ms between them with the console paused: its cost is below that noise.
At 100 new certificates a second and a few re-checks and conflicts, it showed 621 to 741 accepting votes a second.

## Speed at c936f9a7

With simulated statuses of 600 nodes, and 2,000 committees of 20,000 signers 30 levels deep, on four heavily shared AMD EPYC cores. Ranges cover all runs.

| Step | Time |
|---|--:|
| Chromium shows the first page | 0.3 to 0.6 s |
| Chromium shows a table; a graph | 23 to 180 ms; 43 to 420 ms |
| The server filters a table, or sends the map | under 3 ms |
| The server describes the ancestor of all signers, or indexes a changed registry | under 0.2 s; under 0.7 s if all signers are entangled |

```sh
go test ./internal/operations/console -v -run Browser -bench .   # -artifacts keeps screenshots
```
