// Package port opens the TCP ports of the commands that run on every system.
package port

import (
	"context"
	"net"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/system/oserr"
)

// Listen is net.Listen for TCP, except that no caller can make Accept fail.
func Listen(address string) (net.Listener, error) {
	return ListenWith(context.Background(), net.ListenConfig{}, address)
}

// ListenWith is Listen with options.
func ListenWith(ctx context.Context, config net.ListenConfig, address string) (net.Listener, error) {
	l, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener{l}, nil
}

type listener struct{ net.Listener }

// Accept skips a caller that has already reset its connection. Wine reports that with
// an error that package net does not know, and an HTTP server would end on it.
func (l listener) Accept() (net.Conn, error) {
	for {
		if conn, err := l.Listener.Accept(); !oserr.Is(err, syscall.ENOTCONN) {
			return conn, err
		}
	}
}
