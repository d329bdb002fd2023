//go:build !linux

package deployment

import "syscall"

// getProcessAttributes returns the defaults: without Linux's parent-death
// signal, nodes outlive a supervisor that receives SIGKILL.
func getProcessAttributes() *syscall.SysProcAttr { return nil }
