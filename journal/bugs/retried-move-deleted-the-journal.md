# A retried move deleted the only journal

## Problem

A move of the anchor directory copied the content, marked the copy as complete, and failed to empty its read-only source. The operator reverted the setting, ran the
mesh, and retried later. The mark made the retry skip the copy and empty the source, which had the only journal and the newer `received-updates/`. All six nodes were stale.

Tests of the same kind found two more: a source that is a link to the target was emptied, and a target inside the source was copied into itself until the path was too long.

A move also took every file of the source, which were the node's keys and `data/` if the anchor directory was the node's own. And any file in the target, such as
`anchor.bin`, prevented it. It now takes only the files that the node writes there, and only a journal in the target prevents it.

## Options

| Option | Result |
|---|---|
| If the source differs, empty the target and copy again | An interrupted removal can leave the only real journal in the target, while the node has since run on a new one in the source. |
| **Each attempt copies every file that it removes, and removes none from the target** | The target may end with two journals. The store chooses between them, and a moved journal needs a recovery in any case. |

The source of a retry is the directory of the node's last start, if that has content, because the node may have moved to a third directory meanwhile.

## Tests

`TestRetriedMoveLosesNoFile`, `TestOtherFilesNeitherMoveNorPreventAMove`, `TestSourceThatIsTheTargetIsNotEmptied` and `TestTargetInsideTheSourceKeepsTheContent` failed before the change.
