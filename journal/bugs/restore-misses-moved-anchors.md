# A restore missed the proofs in moved anchor directories

**Found by** a tester, a model, with `rollbacks/restore_misses_proofs_in_moved_anchors.py`. It also suspected the replaced nodes' directories, which a test then confirmed.

**Symptom.** The anchors moved to another volume, three signers were quarantined, and the machines returned to images from before the move. The restore imported 0 proofs, and the signers counted again, although all six nodes had the proofs.

**Cause.** A node listed `received-updates/` only in the directory of its current setting. A move emptied the old directory and left no pointer. `topology replace` on the same host hid the predecessor's directory in the same way.

**Fix.** A move writes `moved-to` to the source before it empties it. For a restore, a node also lists the targets of those pointers, and the subdirectories of its ID's other generations. A missing target stops the restore, because its volume may only be unmounted.

An image from before the first declaration has no pointer, because its anchor directory is part of the image. The copy of `config.json` beside `admin/` is then the only thing that names the directory, so `restore` has each owner read the directory in that copy too.
The first version only stopped if an owner was undeclared. Another tester then removed the emptied volume, pointer and all (`rollbacks/restore_ignores_other_declared_anchors.py`), and moved the anchors once more after the rollback, which dropped the pointer.

**What remains.** If the pointer is gone and that copy was rolled back with the machines, nothing names the directory. The script's variant with a first declaration was such a case, and `TestRestoreAsksForADeclarationThatTheImagesLack` replaces it.

**Cost.** One file in the old directory. After the loss of the new volume, a restore from old images needs that file deleted.

**Tests.** Both scripts, the tests in `test/operations/restore_anchors_test.go`, and `internal/node/anchordirectory/related_test.go`.
