//go:build !linux

package datagram

import "syscall"

// Elsewhere the system picks an answer's address, and may send it in fragments.
// Where either loses it, the reader asks for pieces or turns to a connection.

func prepare(string, string, syscall.RawConn) error { return nil }

func replyControl([]byte) []byte { return nil }
