# One committee's seals kept retention from pruning any other

**Found by** a model as a lead, and shown by another with `storage/frequent_seals_fail_retention.py`.

**Symptom.** While finished rounds of one committee were being sealed, `registry prune` exited 2 and pruned nothing.

**Cause.** A seal in any of a batch's committees ends the [suspension](../decisions/retention-suspension.md) of all its 1,024 epochs. The command repeated the same batch five times, and omitted the later ones.

**Fix.** The batch is halved by committee. A single committee gets five checks, and is then skipped, which still gives exit status 2. Letting a seal of some rounds keep the suspension would change what existing logs mean.

**Cost.** Up to 24 more checks for each committee that keeps changing, each with one or two registry entries. Its own epochs wait for a run with a pause between two seals.

**Tests.** `TestFrequentSealsKeepNoOtherCommitteeFromBeingPruned`, and the script.
