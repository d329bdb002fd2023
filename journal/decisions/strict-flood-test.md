# One identity's flood caused holds for another

**Found** by a tester, a model: see [independent-check.md](independent-check.md). The flood test excused these holds whenever the nodes lacked CPU.

**Cause.** The hard limit on undecided certificates followed the latency, which any identity can raise. At its minimum of 64, the votes that a lagging
node had not answered yet used up another identity's share.

**Fix.** The hard limit is fixed. The congestion signal and the bound on queue time remain. A held lookup costs as much as any other hold, so a flood
of them is paused also on a slow CPU.

**Cost.** A node with a slow disk admits up to 4,096 certificates from clients that ignore the signal. That was not measured.

**Test.** `TestLatencyThatAFloodCausedHoldsNoRequestOfAnotherClient`. The flood test now excuses nothing, and also checks memory in a race build. Its flood is a child
process, because in one process the flood delayed the bystander whatever the verifiers did. It passed 12 of 12 runs, and 2 of 2 race builds, at a load average of about 150 on 32 CPUs.
