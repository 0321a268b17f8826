//go:build amd64 || arm64

package sandbox

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"unsafe"

	seccomp "github.com/elastic/go-seccomp-bpf"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// allowedCalls are what the runtimes of Go and C need to compute, and to use the
// descriptors that are open. None names a file, a socket or another process.
var allowedCalls = []string{
	"read", "write", "close", "epoll_create1", "epoll_ctl", "epoll_pwait", "eventfd2",
	"mmap", "munmap", "mremap", "mprotect", "madvise", "brk",
	"set_robust_list", "rseq", "futex", "sched_yield", "sched_getaffinity", "exit", "exit_group",
	"rt_sigaction", "rt_sigprocmask", "rt_sigreturn", "sigaltstack", "restart_syscall",
	"nanosleep", "clock_nanosleep", "clock_gettime", "gettimeofday", "getpid", "getppid", "gettid", "getrandom",
}

// newNamespaces are the flags of clone that would take a thread out of the process's namespaces.
const newNamespaces = unix.CLONE_NEWNS | unix.CLONE_NEWCGROUP | unix.CLONE_NEWUTS | unix.CLONE_NEWIPC | unix.CLONE_NEWUSER | unix.CLONE_NEWPID | unix.CLONE_NEWNET

// Available returns ErrUnconfined if this machine cannot run jobs.
func Available() error {
	if _, err := unix.PrctlRetInt(unix.PR_GET_SECCOMP, 0, 0, 0, 0); err != nil {
		return fmt.Errorf("%w: this kernel or emulator has no seccomp: %w", ErrUnconfined, err)
	}
	return nil
}

// confine makes every other system call fail, in all threads and for good. So a module that
// escapes the engine can read no key and reach no network. It can start threads but no
// process, so nothing of it outlives the one process that the parent kills.
func confine() error {
	ownThreads := seccomp.ArgumentConditions{{Argument: 0, Operation: seccomp.Equal, Value: uint64(os.Getpid())}}
	newThread := seccomp.ArgumentConditions{
		{Argument: 0, Operation: seccomp.BitsSet, Value: unix.CLONE_THREAD},
		{Argument: 0, Operation: seccomp.BitsNotSet, Value: newNamespaces},
	}
	policy := seccomp.Policy{DefaultAction: seccomp.ActionErrno, Syscalls: []seccomp.SyscallGroup{
		// A filter cannot read the flags of clone3. On ENOSYS, C libraries use clone instead.
		{Action: seccomp.ActionErrno | seccomp.Action(unix.ENOSYS), Names: []string{"clone3"}},
		{
			Action: seccomp.ActionAllow, Names: allowedCalls,
			NamesWithCondtions: []seccomp.NameWithConditions{{Name: "tgkill", Conditions: ownThreads}, {Name: "clone", Conditions: newThread}},
		},
	}}
	if err := loadByPrctl(&policy); !errors.Is(err, syscall.ENOTSUP) {
		return err
	}
	return seccomp.LoadFilter(seccomp.Filter{NoNewPrivs: true, Flag: seccomp.FilterFlagTSync, Policy: policy})
}

// loadByPrctl avoids the call seccomp, for which systemd's @system-service ends a process
// in some versions. It returns ENOTSUP in a program that is linked with C.
func loadByPrctl(policy *seccomp.Policy) error {
	instructions, err := policy.Assemble()
	if err != nil {
		return err
	}
	raw, err := bpf.Assemble(instructions)
	if err != nil {
		return err
	}
	filter := make([]unix.SockFilter, len(raw))
	for i, in := range raw {
		filter[i] = unix.SockFilter{Code: in.Op, Jt: in.Jt, Jf: in.Jf, K: in.K}
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	_, _, errno := syscall.AllThreadsSyscall6(unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0, 0)
	if errno == 0 {
		_, _, errno = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(program)))
	}
	if errno != 0 {
		return errno
	}
	return nil
}
