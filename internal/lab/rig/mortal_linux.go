package rig

import "syscall"

// Mortal returns the attributes of a process that cannot outlive its parent.
func Mortal() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
