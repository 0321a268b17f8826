package port

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

type failingListener struct {
	net.Listener
	failures []error
}

func (l *failingListener) Accept() (_ net.Conn, err error) {
	err, l.failures = l.failures[0], l.failures[1:]
	return nil, &net.OpError{Op: "accept", Err: err}
}

func TestACallerThatHangsUpBeforeItIsAcceptedDoesNotEndTheServer(t *testing.T) {
	_, err := listener{&failingListener{failures: []error{syscall.ENOTCONN, net.ErrClosed}}}.Accept()
	if !errors.Is(err, net.ErrClosed) {
		t.Errorf("Accept gave %v", err)
	}
}
