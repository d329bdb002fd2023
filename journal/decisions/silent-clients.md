# A gateway or a watch that cannot work says so

**Gateway.** With 32 descriptors and 30 verifiers, of which 12 hung, a gateway held calls for healthy groups and stayed `SERVING`. A hung verifier keeps two connections,
which cannot be told from slow ones and evicted. The minimum now follows the mesh: two per verifier and ten more, within the 5/8 of the limit that callers cannot take.
That gives the earlier 32 for five verifiers. The gateway exits if its first topology needs more. A later one only makes it `NOT_SERVING`, because `topology add` must not end running services.

**Watch.** If all nodes move while `evidence watch` is paused, it has no address left. To it that equals an outage, which it is documented to wait through.

| Option | Result |
|---|---|
| Exit after any long silence | Breaks the documented behavior during an outage. |
| Exit if the silence began during the watch's own pause, and lasts 8 s | Chosen. A running watch learns each move from the other nodes. |

An outage that begins during such a pause also ends the watch. Its resume file lets the next run continue.
