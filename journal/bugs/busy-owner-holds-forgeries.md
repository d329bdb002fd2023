# A busy owner never refused a forgery

**Symptom.** At 54,800 certificates a second on one group, about 1 request in 20,000 had no verdict after 2 s, while p99 was 50 ms. That capped the sustained rate at 49,900.

**Wrong guesses.** The client's newest-first backlog, and credits. Sixteen clients are never paced. A build that printed the state of each call at its deadline showed an empty backlog and five
retries, and the report by kind had only forgeries as undecided. p99 covers only new certificates, which is why it looked healthy.

**Cause.** An owner held every forgery while requests waited for a worker. Near its capacity that lasts as long as the load, so each retry was held too. A thousandth of the default mix has invalid signatures,
and some of those have more invalid than valid ones. Each hold also charged 2 ms to an honest client, and made it sample the signatures of its other calls.

**Fix.** Only the rate of 200 forgeries a second applies. The owner has already checked a forgery when it decides, so the hold saved little.

**Test.** `TestBusyOwnerServesRareForgeries`.
