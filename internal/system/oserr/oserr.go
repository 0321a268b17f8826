// Package oserr compares the system's errors in the same way on Unix and Windows.
//
// On Windows, syscall.ECONNRESET and most of its kind are numbers that Go made up. No call
// returns them, so errors.Is(err, syscall.ECONNRESET) compiles there and is always false.
package oserr

import (
	"errors"
	"slices"
	"strings"
	"syscall"
)

// Is reports whether err is one of the given Unix errors, or what this system returns in its place.
func Is(err error, kinds ...syscall.Errno) bool {
	return anyNumber(kinds, func(number syscall.Errno) bool { return errors.Is(err, number) })
}

// Ends is Is for an error of which only the text is left, as in a net.DNSError.
func Ends(text string, kinds ...syscall.Errno) bool {
	return anyNumber(kinds, func(number syscall.Errno) bool { return strings.HasSuffix(text, number.Error()) })
}

func anyNumber(kinds []syscall.Errno, matches func(syscall.Errno) bool) bool {
	return slices.ContainsFunc(kinds, func(kind syscall.Errno) bool {
		return matches(kind) || slices.ContainsFunc(native[kind], matches)
	})
}
