package oserr

import (
	"syscall"

	"golang.org/x/sys/windows"
)

// native has the numbers that Windows returns in place of each Unix error. A socket gives a
// Winsock number if the call fails at once, and can give a general one if it fails later.
var native = map[syscall.Errno][]syscall.Errno{
	syscall.EACCES:        {windows.WSAEACCES, windows.ERROR_ACCESS_DENIED},
	syscall.EADDRINUSE:    {windows.WSAEADDRINUSE},
	syscall.EADDRNOTAVAIL: {windows.WSAEADDRNOTAVAIL},
	syscall.EAFNOSUPPORT:  {windows.WSAEAFNOSUPPORT},
	syscall.ECONNABORTED:  {windows.WSAECONNABORTED, windows.ERROR_CONNECTION_ABORTED},
	syscall.ECONNREFUSED:  {windows.WSAECONNREFUSED, windows.ERROR_CONNECTION_REFUSED, windows.ERROR_PORT_UNREACHABLE},
	syscall.ECONNRESET:    {windows.WSAECONNRESET, windows.WSAENETRESET, windows.ERROR_NETNAME_DELETED},
	syscall.EDQUOT:        {windows.ERROR_DISK_QUOTA_EXCEEDED},
	syscall.EHOSTUNREACH:  {windows.WSAEHOSTUNREACH, windows.ERROR_HOST_UNREACHABLE},
	syscall.EINVAL:        {windows.WSAEINVAL, windows.ERROR_INVALID_PARAMETER, windows.ERROR_INVALID_FUNCTION},
	syscall.EIO:           {windows.ERROR_CRC, windows.ERROR_IO_DEVICE, windows.ERROR_FILE_CORRUPT, windows.ERROR_DISK_CORRUPT},
	syscall.EMFILE:        {windows.WSAEMFILE, windows.ERROR_TOO_MANY_OPEN_FILES},
	syscall.ENETDOWN:      {windows.WSAENETDOWN},
	syscall.ENETUNREACH:   {windows.WSAENETUNREACH, windows.ERROR_NETWORK_UNREACHABLE},
	syscall.ENOBUFS:       {windows.WSAENOBUFS, windows.ERROR_NO_SYSTEM_RESOURCES},
	syscall.ENOMEM:        {windows.ERROR_NOT_ENOUGH_MEMORY, windows.ERROR_OUTOFMEMORY, windows.ERROR_COMMITMENT_LIMIT},
	syscall.ENOSPC:        {windows.ERROR_DISK_FULL, windows.ERROR_HANDLE_DISK_FULL},
	syscall.ENOTCONN:      {windows.WSAENOTCONN},
	syscall.EPIPE:         {windows.WSAECONNABORTED, windows.WSAESHUTDOWN, windows.ERROR_BROKEN_PIPE, windows.ERROR_NO_DATA},
	syscall.EROFS:         {windows.ERROR_WRITE_PROTECT},
	syscall.ETIMEDOUT:     {windows.WSAETIMEDOUT, windows.ERROR_SEM_TIMEOUT},
	syscall.EXDEV:         {windows.ERROR_NOT_SAME_DEVICE},
}
