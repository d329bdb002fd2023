# A full disk could neither be pruned nor started on

**Found by** a tester (a model): `storage/prune_on_full_disk.py` and `storage/start_on_full_disk.py`.

**Cause.** A start writes a journal and a manifest, and a prune writes before it deletes.

**Fix.** The node allocates a file, `RESERVE`, and deletes it at `ENOSPC`. Until twice that space is free it takes no records, which would use the space up.
It stays active meanwhile: the disks of a group fill together, and a prune's barrier needs an active majority.

A tester, a model, found that a sparse copy of the file reserved nothing, so the node counts its allocated blocks.

**What remains.** Another writer on the volume, a recovery with much to copy, or hours of the node's own metadata can take the released space. A file system without `fallocate` gets no reserve.

**Cost.** 2 to 66 MiB per node. A node without a reserve is not ready unless twice that is free.

**Test.** `TestNodeStartsAndPrunesOnAFullDisk`, `TestSparseReserveIsAllocated`, `storage/copied_reserve_is_sparse.py`.
