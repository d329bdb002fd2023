//go:build !unix

package router

func getDescriptorLimit() int { return 0 }
