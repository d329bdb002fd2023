# The product made the operator's statements, and four rollbacks gave a second digest

**Found by** a tester (a model), who read who signs and declares what. None of the four needs a false statement of the operator.

| Trigger | Statement that the product made |
|---|---|
| Plain `init`, and a snapshot revert of that disk | It declared `anchors/`, inside the mesh directory. |
| `up` on a mesh of the third release with a true `anchorPath` | It replaced that declaration by the same false one. |
| `up` on a backup from before an upgrade | It signed `resume`. |
| `up --id` on a reinstalled group, with the `admin/` of `init` | It signed a first start. `registry apply`, `topology activate` and `resume` did too. |

**Cause.** Each statement says what has not happened to a disk. The commands inferred that from files, which return with the same snapshot.

| Option | Result |
|---|---|
| Keep the default, and warn | The second digest stays. |
| Put the default outside the mesh directory | A snapshot of the machine still includes it. |
| Let `resume` also vouch for new groups, after its question | `resume --yes` after a power loss is true of a reinstalled group, and would start it as new. |
| Move the anchors of existing meshes to `nodes/NODE/anchor/` | The move needs a pointer in `data/`, so an empty or moved `data/` would lose its journal. |
| **No default declares, and only the process that has just created the directory vouches** | Chosen. The value `../../anchors` keeps its location, and declares nothing. |

No mesh needs a first-start statement to make progress: the first epoch and an activation already wait for every group that a new group asks.
`up` asks the question of `resume` on a terminal, and otherwise prints the command. The meshes of `demo`, `chaos` and `rehearse` stay declared, because nobody acts on their verdicts.

A second tester found that `up` stopped asking once the nodes had been ready, that the first `registry apply` named a running group, and that no test noticed if three commands vouched again. All three are fixed, with `running_up_is_silent_after_pause.py` and `commands_do_not_vouch_with_old_admin.py`.

**Cost.** A local mesh with default settings needs one answer after each restart of all nodes, and after a pause such as a laptop's sleep. A new group waits for the groups that it asks.

**Replaced tests.** Four tests asserted the removed statements: `TestUpStartsANewGroupWithoutItsWitnesses`, `TestActivationStartsAGroupWhoseWitnessesAreDown`, `TestUpDeclaresAndResumesALoopbackMesh` and
`TestLoopbackUpgradeDeclaresOnlyAnEarlierReleasesMesh`. `TestFirstEpochWaitsForEveryNewGroup` now has four groups, so that group 0 can start while another is down. The harnesses declare their anchors explicitly.

**Tests.** In `rollbacks/`: `loss4_default_anchors_return_with_snapshot.py`, `up_replaces_external_anchor_path.py`, `loss8_up_resumes_backup_of_earlier_release.py` and `loss9_up_vouches_with_outdated_admin.py`.
`TestUpAsksForTheStatementOnATerminal`, `TestLaterUpLeavesANewGroupToItsWitnesses`, `TestUpLeavesTheStatementsOfAnUpgradeToTheOperator`, `TestFormerDefaultLocatesAnchorsButDeclaresNothing`.
