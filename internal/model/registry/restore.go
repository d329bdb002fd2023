package registry

// MinRestoreIDStep is the least difference between the IDs of consecutive restores.
//
// A restore ID is a time in nanoseconds. The restored group's incarnations start above it, and
// each start of a node adds 1<<32. The next restore's ID must exceed all those incarnations. This
// step allows for 1,024 starts, or for one start per 4.3 s between the two restores if that is more.
const MinRestoreIDStep = 1 << 42
