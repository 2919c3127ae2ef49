package localcluster

import "syscall"

// childAttributes keeps Ctrl-C from the children, which must stop in order, and
// ends them if their parent is killed.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
