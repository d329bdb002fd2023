//go:build !linux

package transport

func chooseReader() reader { return blockingReader{} }
