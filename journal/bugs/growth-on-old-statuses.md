# A growth signed an irreversible step on old statuses

**Found** by a tester, a model, with `topology/growth_counts_six_while_site_is_down.py`. `topology grow` waited at step 1 for one node, and a site failed meanwhile.
When the node returned, the command signed step 2, and every group held with three trusted owners of the required four.

**Cause.** `WaitForNodes` dropped each node after its first good status, so a status could be as old as the wait. `topology activate`, `ca activate` and `ca retire` used it too.
By reading, a rerun published a step that a killed run had signed without any check, and the CA commands skipped the added owners at step 1, which a tester also showed with `topology/ca_rotation_skips_added_owners.py`.

**Fix.** `WaitForFreshStatuses` ends only with one poll in which all nodes pass, and nothing waits between that poll and the signature. A rerun repeats the wait for a step that no node has.
While some nodes fail, only those are polled, so a wait of hours still loads no healthy node. `WaitForNodes` remains for conditions that stay true.

Two smaller finds were fixed with it. The warning about a host without a site came only after step 9 (`reports/growth_warns_of_missing_site_too_late.sh`), and now comes with step 1.
The guide advised hosts in one site, which suits only some groups (`reports/growth_guide_names_no_usable_site.sh`).

**Cost.** One more poll of all nodes per step. A mesh in which some node is always down no longer grows, as the manual has always said.

**Limit.** A node can stop between the poll and the step, and no poll can exclude that. Any other change of the address book also publishes a signed step: a silent node may have it, and no node takes a book that undoes it.

**Tests.** The three scripts and `TestRerunOfAGrowthPublishesNoStepWhileAnOwnerIsDown` failed before the fix. `TestFreshWaitCountsNoNodeThatHasStoppedSinceItsAnswer` has the rule.
