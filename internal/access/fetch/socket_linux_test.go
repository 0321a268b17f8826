package fetch

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func listen(t *testing.T, address string) (*net.TCPListener, netip.AddrPort) {
	l, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { l.Close() })
	return l, l.Addr().(*net.TCPAddr).AddrPort()
}

func TestSocketsCarryBytesAndEndWithAReset(t *testing.T) {
	ctx := t.Context()
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			l, target := listen(t, address)
			ours, err := Connect(ctx, target)
			if err != nil {
				t.Fatal(err)
			}
			_, wrote := ours.Write([]byte("?"))
			theirs, err := l.Accept()
			if err := errors.Join(wrote, err); err != nil {
				t.Fatal(err)
			}
			defer theirs.Close()
			got := make([]byte, 1)
			if _, err := theirs.Read(got); err != nil || got[0] != '?' {
				t.Errorf("read %q, %v", got, err)
			}
			_ = ours.SetReadDeadline(time.Now())
			if _, err := ours.Read(got); !errors.Is(err, os.ErrDeadlineExceeded) || !err.(net.Error).Timeout() { //nolint:errorlint // as net/http tests it
				t.Errorf("silence gave %v", err)
			}
			if err := errors.Join(ours.SetLinger(0), ours.Close()); err != nil {
				t.Fatal(err)
			}
			if _, err := theirs.Read(got); !errors.Is(err, syscall.ECONNRESET) {
				t.Errorf("closing gave the other side %v", err)
			}
		})
	}
}

func TestAHandshakeEndsByDeadlineCancellationOrRefusal(t *testing.T) {
	ctx := t.Context()
	l, target := listen(t, "127.0.0.1:0")
	raw, _ := l.SyscallConn()
	_ = raw.Control(func(fd uintptr) { _ = unix.Listen(int(fd), 0) })
	for { // fill the queue, after which the listener ignores callers
		conn, err := net.DialTimeout("tcp", target.String(), 200*time.Millisecond)
		if err != nil {
			break
		}
		defer conn.Close()
	}
	if _, err := connect(ctx, netip.AddrPort{}, target, time.Now().Add(20*time.Millisecond)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a deadline gave %v", err)
	}
	short, cancel := context.WithCancel(ctx)
	time.AfterFunc(20*time.Millisecond, cancel)
	if _, err := Connect(short, target); !errors.Is(err, context.Canceled) {
		t.Errorf("cancelling gave %v", err)
	}
	l.Close()
	if _, err := Connect(ctx, target); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a closed port gave %v", err)
	}
}

func TestMoreThanASocketHoldsCrossesEachWayAndThenTheEnd(t *testing.T) {
	ctx := t.Context()
	l, target := listen(t, "127.0.0.1:0")
	ours, err := Connect(ctx, target)
	if err != nil {
		t.Fatal(err)
	}
	defer ours.Close()
	sent := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		if theirs, err := l.Accept(); err == nil {
			all, _ := io.ReadAll(io.LimitReader(theirs, int64(len(sent))))
			_, _ = theirs.Write(all)
			_ = theirs.Close()
		}
	}()
	_, wrote := ours.Write(sent)
	if got, err := io.ReadAll(ours); wrote != nil || err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d bytes came back: %v, %v", len(got), wrote, err)
	}
}
