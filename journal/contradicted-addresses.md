# One wrong lookup reply stopped a client for good

**Found by** the simulator, when another fix changed the schedule of `TestDamagedRepliesNeverStopAClient`. Before that it failed for 2 of 240 seeds.

**Cause.** A lying node's reply replaced the addresses of three owners under the current version. Every later page named that version, so no honest node sent the addresses again.

**Fix.** After two replies disagree within one version, the next page asks for all addresses. A liar that also raises the version, or invents a revocation, can still stop a client, as P9 allows.

**Cost.** None while replies agree.

**Test.** `TestDamagedRepliesNeverStopAClient`, whose first seed now has such a reply.
