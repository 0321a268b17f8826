//go:build !linux

package rig

import "syscall"

// Mortal does nothing: the laboratory builds here, but runs only on Linux.
func Mortal() *syscall.SysProcAttr { return new(syscall.SysProcAttr) }
