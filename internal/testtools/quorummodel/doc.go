// Package quorummodel checks the rollback rules of docs/recovery.md by an exhaustive search of small, bounded models.
// It has no exported API: its tests list the cases.
//
//	groupModel       requests that overlap recoveries, message by message, with stale and silent owners, and early votes
//	copiesModel      second machines, the fence rule, and originals that return after a restore
//	firstStartModel  first starts, and machines that are installed again
//	bindingModel     the IDs that tell one first start of a group from another
//	growthModel      the extension of five owners to six, with callers and disks from before it
//	paxosModel       a silent proposer, and acceptors that recover
//	journalModel     the comparison of a store with its journal
//	trustModel       one node's trust through crashes, snapshots, statements and the upgrade
//
// A model's first fields bound the search. Each Boolean after them weakens one rule, and is false for the rules as built.
// The recovery's counts are the product's own quorum.ReadSet. All other rules are restated here, so
// these tests check the design, and package simulation checks the code.
//
// By default, the tests search the small safe cases and replay the recorded counterexamples. This searches every case:
//
//	go test ./internal/testtools/quorummodel -v -timeout 0 -parallel 2 -exhaustive
package quorummodel
