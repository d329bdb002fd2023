# The tutorial's ledger reported a canceled payment as "already paid"

**Found by** a tester (a model). The tutorial said to cancel a payment by inserting its UETR, and `pay.py` took every row for a payment. It exited 0, so a queue acknowledged money that had never moved.

**Fix.** A canceled row has an empty receipt, which needs no change of the schema. `pay.py` reports `canceled` and exits 1. The tutorial shows the statement.

**Cost.** None.

**Test.** `TestTutorialPrintsWhatThePageShows` runs that step. Without the change of `pay.py` it prints `already paid`.
