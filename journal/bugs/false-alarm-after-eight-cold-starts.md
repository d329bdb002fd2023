# Eight cold starts raised a false rollback alarm

**Found by** a fixer, which is a model, in the simulator's random schedules (seed 310).

**Effect.** A client that was idle through eight cold starts held with `ROLLBACK_DETECTED`, although nothing was rolled back and nothing forgotten.

**Cause.** An owner with a full history assumed a forgotten start from empty disks before it, even if its first remembered start directly followed the client's vote.

**Fix.** That assumption omits a slot whose disk, at a remembered start, ended in the vote's incarnation at or beyond the vote. That disk had the vote, and all later starts are known. It costs nothing.

**Tests.** `TestForgottenStartsCountOnlyIfTheyMayFollowTheVote`, `TestRandomSchedules`.
