# Exposure after a late parent

**Found by** a tester (a model): `exposure_after_late_parent.sh`.

`evidence exposure --all --quorum-lost` selected only signers with evidence. After two signers of a release were declared clones, a re-check
was refused for its lost quorum, and the command that the alert recommends printed an empty list with exit status 0.

| Which releases `--all` adds | Result |
|---|---|
| Those below their threshold now | Without `--quorum-lost`, the list would omit releases that only lost spare weight. |
| Those with any two related signers | A committee that declared two related members from the start would have all its releases listed, and would make the list incomplete after its first prune. |
| Those accepted before the parent | The registry log has no times, and a mark has no log size. |
| Those with two signers that became related after the epoch's registration | Chosen. It also lists such an epoch's releases from after the parent, which still meet their threshold. |

The registry's state does not record when a parent arrived. Adding that would change the snapshot format and every verifier's memory for one
command, so the command replays the log instead, and only if some epoch has related members. The options were compared by reasoning, and the replay was not timed.

**Test.** `TestExposureCoversMembersThatALaterParentMadeRelated`.
