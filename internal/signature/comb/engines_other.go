//go:build !amd64

package comb

func listAssemblyEngines(VerifyFunc) []engineKind { return nil }
