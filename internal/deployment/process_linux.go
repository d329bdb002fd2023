package deployment

import "syscall"

// getProcessAttributes makes the kernel kill a child when the thread that
// started it ends, so that nodes do not outlive a killed supervisor.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
