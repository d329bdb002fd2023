# A killed enrollment locked the administrator out of a mesh from the first release

**Found** by a tester, a model, with `topology/killed_enrollment_after_upgrade.py`.

**Symptom.** `authority enroll` was killed after its update had reached the log. Its rerun, `registry apply`, `topology activate` and `restore` then exited 2, on every run.

**Cause.** Commands sign the address book anew, in the current format, to check or publish it. Nodes recognized their own book only by its bytes, which were in the first format.
They took it for a new document, and rejected its signer, which the log's enrollment had superseded.

**Fix.** A node answers success for a book that has the version and content of its own, and is valid under that book's chain. It adopts nothing, so the old key gains nothing.
Sending the saved bytes from the command was rejected: it would fail as soon as one node had the book in the other format.

**Cost.** One more signature check for a superseded book.

**Test.** `TestInterruptedEnrollmentAcceptsTheCurrentBookInAnotherFormat`.
