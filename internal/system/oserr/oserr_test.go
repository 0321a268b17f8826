package oserr

import (
	"errors"
	"fmt"
	"net"
	"syscall"
	"testing"
)

func TestTheErrorsOfRealSocketsAreRecognized(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	address := listener.Addr().String()
	_, inUse := net.Listen("tcp", address)
	near, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	far, err := listener.Accept()
	if err == nil {
		err = errors.Join(far.(*net.TCPConn).SetLinger(0), far.Close(), listener.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
	var reset error
	for reset == nil {
		_, reset = near.Write([]byte{0})
	}
	_, refused := net.Dial("tcp", address)

	got := map[syscall.Errno]error{syscall.EADDRINUSE: inUse, syscall.ECONNRESET: reset, syscall.ECONNREFUSED: refused}
	for want, err := range got {
		for kind := range got {
			if Is(err, syscall.ENOSPC, kind) != (kind == want) || Ends(fmt.Sprint(err), kind) != (kind == want) {
				t.Errorf("%v: wrong answer for %q", err, kind)
			}
		}
	}
}
