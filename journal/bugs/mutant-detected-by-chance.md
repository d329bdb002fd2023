# A mutant of `restore --all` was detected only by chance

**Found by** CI's `mutants` stage. A restore that skips every group but group 0 passed the simulator.

**Cause.** Only a random schedule detected it, in 4 of 64 seeds. CI runs four, and changes of the protocol had shifted their random draws.

**Fix.** `TestRestoreOfAllGroupsSealsAGroupThatLooksIntact` rolls back two groups silently, and detects the mutant without a lucky seed.
