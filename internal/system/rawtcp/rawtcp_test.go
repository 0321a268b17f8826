package rawtcp

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/ostest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func pair(t *testing.T) (a, b *Conn) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	a, b = Wrap(must(net.Dial("tcp", listener.Addr().String()))).(*Conn), Wrap(must(listener.Accept())).(*Conn)
	t.Cleanup(func() { _, _ = a.Close(), b.Close() })
	return a, b
}

func TestWritesOfAnySizeArriveWhole(t *testing.T) {
	a, b := pair(t)
	must(0, a.SetWriteBuffer(128<<10)) // so that long writes must wait
	sent, source := make([]byte, 8<<20), rand.NewChaCha8([32]byte{})
	must(source.Read(sent))
	go func() {
		defer a.Close()
		for r, rest := rand.New(source), sent; len(rest) > 0; {
			size := min(len(rest), r.IntN(1<<r.IntN(22)))
			if n, err := a.Write(rest[:size]); n != size || err != nil {
				t.Errorf("wrote %d of %d: %v", n, size, err)
			}
			rest = rest[size:]
		}
	}()
	if got, err := io.ReadAll(b); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("read %d bytes of %d: %v", len(got), len(sent), err)
	}
}

func TestErrorsAreThoseOfTheNetPackage(t *testing.T) {
	ostest.NeedUnix(t, "raw reads and writes")
	for name, c := range map[string]struct {
		cause       func(ours, theirs *Conn) error
		read, write error
	}{
		"deadline": {func(ours, _ *Conn) error { return ours.SetDeadline(time.Now().Add(10 * time.Millisecond)) }, os.ErrDeadlineExceeded, os.ErrDeadlineExceeded},
		"closed":   {func(ours, _ *Conn) error { return ours.Close() }, net.ErrClosed, net.ErrClosed},
		"reset":    {func(_, theirs *Conn) error { return errors.Join(theirs.SetLinger(0), theirs.Close()) }, syscall.ECONNRESET, syscall.EPIPE},
	} {
		ours, theirs := pair(t)
		must(0, c.cause(ours, theirs))
		check := func(op string, call func([]byte) (int, error), want error) {
			n, err := call(make([]byte, 1))
			if failure, ok := errors.AsType[*net.OpError](err); n != 0 || !ok || failure.Op != op || !errors.Is(err, want) {
				t.Errorf("%s: %s gave %d and %v, want %v", name, op, n, err, want)
			}
		}
		check("read", ours.Read, c.read)
		check("write", ours.Write, c.write)
	}
}
