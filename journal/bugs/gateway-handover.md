# An old gateway removed its successor's socket

**Found** by a tester, a model. That happened after the socket's directory was recreated. A restart also took 1.1 s.

**Cause.** Closing the listener unlinked the path, whoever had created the file. net/http keeps an HTTP/2 connection for a second after its last frame.

**Fix.** The file is removed only if it is the same one. The gateway exits 20 ms after its last handler and write; one restart under load took 86 ms.

**Cost.** None measured.

**Test.** `TestOldGatewayLeavesTheSocketOfItsSuccessor`, `TestGatewayIsIdleShortlyAfterItsLastOperation`.
