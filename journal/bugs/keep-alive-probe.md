# One lost keep-alive probe closed a connection

**Found** by a tester, a model.

**Cause.** Linux closes an idle connection at the first unanswered probe after `TCP_USER_TIMEOUT`, which was 5 s.

**Fix.** That timeout is 5 minutes, with probes every 30 s. The owner of a connection now asks whether the kernel is retransmitting, and replaces a stalled one itself: a peer link after about 2 s. From Linux 6.15 on, retransmissions are at most 1 s apart.

**Cost.** A client that vanishes keeps its connection for 5 minutes.

**Test.** `TestIdleConnectionOutlastsLostKeepAliveProbes`.
