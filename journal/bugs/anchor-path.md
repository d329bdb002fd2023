# A wrong anchorPath overwrote another file

**Found** by a model that tested the storage: a volume image lost its first 136 bytes (`storage/anchor_path_overwrites_other_file`). Another model saw that a symbolic link into `data/` was admitted.

**Cause.** Only the first 137 bytes were read, and zeros counted as a damaged anchor. So did any file of 136 bytes. Only the path's directory was resolved.

**Fix.** A file that is longer than an anchor, not a regular file, or text is refused. The path itself is resolved, also the default one.

**Cost.** None.

**Tests.** `TestForeignFileIsRefusedAndUnchanged`, `TestAnchorPathIsConfigurable`.
