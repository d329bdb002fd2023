# A read from a stalled device could block the event loop

**Found by** a reviewer (a model), from the code.

**Cause.** The join of a copied record read this node's version on the loop. So did a load whose record might have changed meanwhile.

**Fix.** Both read only memory and the page cache, and otherwise use the loader's workers. A fetch stays open until its records are joined, so no cursor passes them.
Only a node whose store was just salvaged still reads on the loop: the records that it repairs, and its orphans.

**Cost.** A copy of an uncached record passes through a worker.

**Test.** `TestCopiesAndMergesReadNoDeviceOnTheEventLoop`.
