// Package signinghistory keeps an approver from signing two digests for one mesh, committee,
// epoch and round, which would quarantine its key permanently. It is the guard of
// "qcmesh sign", and a program can share a history with that command.
//
// A history knows only the digests that were recorded in it. It detects a deleted record, but not
// that it was rolled back, or that a key also signs with another history.
//
// # Format, version 2
//
// A history is a directory with these entries:
//
//	format     the line "qcmesh-signing-history/2"; created last
//	lock       an empty file, locked exclusively for each read and write
//	0/ to f/   the records, by the first digit of their name, and a file "index"
//
// There is one record for each mesh and decision key. Its name is the SHA-256 digest of
// its first line, and its lines end with a line feed:
//
//	MESH COMMITTEE EPOCH ROUND
//	SIGNER DIGEST     one or more lines; SIGNER is a public key, or "*" for any key
//	CHECKSUM          the SHA-256 digest of the preceding lines
//
// An index is written after the record. It has the same kind of lines:
//
//	DIGIT             the name of its directory
//	NAME COUNT        any number of lines: the first 16 digits of a record's name, and the least
//	                  number of digest lines that it has; the last line for a name counts
//	CHECKSUM          the SHA-256 digest of the preceding lines
//
// Version 1 has no indexes, and opening it adds them.
//
// Integers are decimal, keys and head digests are in base64, and names and checksums are in
// lowercase hex. A file is written under the name "pending" in its directory, synced and renamed.
package signinghistory
