package localcluster

import "syscall"

// childAttributes keeps Ctrl-C from the children, which must stop in order.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }
