package spill

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The system calls are made directly, since the results of package unix's may not point into the heap.

const supported = true

// mapFile puts a file behind pages, read-only, in one step as other threads see it. It maps the
// file elsewhere first: a file system that refuses would otherwise leave a hole where the pages were.
func mapFile(pages []byte, file *os.File) error {
	size := uintptr(len(pages))
	at, _, errno := unix.Syscall6(unix.SYS_MMAP, 0, size, unix.PROT_READ, unix.MAP_SHARED, file.Fd(), 0)
	if errno != 0 {
		return os.NewSyscallError("mmap", errno)
	}
	_, _, errno = unix.Syscall6(unix.SYS_MREMAP, at, size, size, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, uintptr(unsafe.Pointer(&pages[0])), 0)
	if errno != 0 {
		_, _, _ = unix.Syscall(unix.SYS_MUNMAP, at, size, 0)
		return os.NewSyscallError("mremap", errno)
	}
	return nil
}

// mapMemory puts zeroed memory behind pages. After an error they must not be touched.
func mapMemory(pages []byte) error {
	const noFile = ^uintptr(0)
	_, _, errno := unix.Syscall6(unix.SYS_MMAP, uintptr(unsafe.Pointer(&pages[0])), uintptr(len(pages)),
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_FIXED, noFile, 0)
	if errno != 0 {
		return os.NewSyscallError("mmap", errno)
	}
	return nil
}
