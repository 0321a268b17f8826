package spill

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const supported = true

// mapFile puts a file behind pages, read-only, in one step as other threads see it.
func mapFile(pages []byte, file *os.File) error {
	return remap(pages, unix.PROT_READ, unix.MAP_SHARED, file.Fd())
}

// mapMemory puts zeroed memory behind pages.
func mapMemory(pages []byte) error {
	return remap(pages, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON, ^uintptr(0))
}

// remap does not use unix.MmapPtr, whose result may not point into the heap.
func remap(pages []byte, protection, flags, fd uintptr) error {
	_, _, errno := unix.Syscall6(unix.SYS_MMAP, uintptr(unsafe.Pointer(&pages[0])), uintptr(len(pages)), protection, flags|unix.MAP_FIXED, fd, 0)
	if errno != 0 {
		return os.NewSyscallError("mmap", errno)
	}
	return nil
}
