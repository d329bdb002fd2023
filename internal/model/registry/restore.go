package registry

// MinRestoreIDStep is the least difference between the IDs of consecutive restores.
//
// A restore ID is a time in nanoseconds, and also the floor of the restored
// group's later incarnations, of which a node's start consumes 1<<32. The next ID
// therefore exceeds the incarnations of 1,024 starts, or of one start per 4.3 s
// between the two restores if that is more.
const MinRestoreIDStep = 1 << 42
