# A lagging owner made a pruned period look complete

**Symptom.** `acceptances` could report a period as complete although a release in it had been pruned.

**Cause.** The command does not ask for the marks of an entirely pruned epoch. It asks each owner for the time of its last pruned mark instead, and ignores the highest answers beyond a majority.
An owner whose registry log lacked the prune's last entry neither listed that mark nor dated it. If the owners outside the accepting majority had never copied the record, one such owner of five hid the release, or two of six.

**Fix.** The scan requires a log that has the last entry which pruned a whole epoch. An owner that is behind first reads the log from group 0, so a list right after a prune is not incomplete by chance.

**Rejected.** Requiring the command's whole log: a group that group 0 cannot reach would make lists incomplete after any registration.

**Test.** `TestOwnerThatLagsAPruneDoesNotMakeItsPeriodComplete`, which rewrites the owners' answers to model the lag.
