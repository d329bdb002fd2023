# One restart makes a minority's mark permanent (open)

**Found by** a tester of verdicts, which is a model.

**Symptom.** Two lagging owners of five, or one of three, endorse a refused certificate, and another restarts with an intact disk. The digest stays listed as possibly accepted.

**Cause.** A recovering owner copies the mark without a dispute. A majority then has it, which ends the other owners' disputes.

**Not fixed or attempted.** An owner whose anchor shows a current disk could dispute, but a rollback of its whole machine could then void a real acceptance. The present error only lists too much.

**Test.** `open/one_restart_keeps_minority_mark.py`, expected to fail.
