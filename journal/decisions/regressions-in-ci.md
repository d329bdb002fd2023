# Which reproductions run in default CI

**Problem.** Default CI ran none of the 448 scripts, and its `known_issues` stage passed on an empty list. A fixed bug came back unnoticed, and a narrowed script hid a second digest.

| Option | Result |
|---|---|
| Run all scripts | Many judge a time or a resource, and four failed on a saturated machine. One such failure blocks a change. |
| Repeat a script that fails | It hides a bug that shows only now and then. |
| **List the scripts of losses, wrong answers and security holes** | Chosen, as `regressions.txt`. |

The list is model-labelled, from each script's header. A script is left out if the journal's entry for its bug names a Go test of the real programs, which CI runs already.
Scripts whose trigger must fit in a window of time, such as the memory snapshots that are under 2 s old and the clock steps through ptrace, stay in `extended`, and the simulator guards their rules.

`known_issues.txt` marks a script as `timed` if its expected failure depends on the machine's speed or on a race. Those run in `extended` only. An empty list is now an error.
