// Package base groups small utilities that know nothing about the protocol: byte formats, sets,
// buffers, files and logs. Code belongs here once two layers need it.
//
// These packages may import each other and package certificate.
package base
