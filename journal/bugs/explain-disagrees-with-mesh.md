# `explain` disagreed with the mesh

**Found by** two models, which tested the reports and recorded histories.

**Symptoms.**

1. While a group was cut off from a revocation and a seal, `explain` predicted refusals, and advised to have the sealed release signed again. The group accepted both certificates, so following that advice could have paid twice.
2. For a forged and a valid signature of a quarantined member, `explain` and the verifier swapped `duplicate` and `quarantined`.

**Causes.** The command took the epoch from the log of group 0, although the key's owners decide by their own.
It shared only `verdict.Evaluate` with the verifiers, and had its own choice among a member's signatures, which checked those of accused members.

**Fix.** If a majority of the owners lacks an entry about the epoch, the command reads an owner's log, predicts by that, and adds the verdict after the entries arrive. If the two differ, it advises only to wait.
The choice of signatures, their statuses and `quorum_lost` are now in package `verdict`, for the verifiers and the command.

**Cost.** One more replay of the registry log, only while the owners lag.

**Tests.** `audit/explain_refuses_what_is_accepted.py`, `history/explain_differs_on_duplicate.py`, `TestExplanationOfRareStates`.
