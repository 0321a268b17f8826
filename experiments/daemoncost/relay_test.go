//go:build linux

package daemoncost

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

// A relay sends one block on another goroutine while the next is read and verified.
type relay struct {
	out            io.Writer
	filling, going []byte
	sent           chan error // has the result of sending going, once that is over
}

func newRelay(out io.Writer, block int) *relay {
	r := &relay{out, make([]byte, 0, block), make([]byte, 0, block), make(chan error, 1)}
	r.sent <- nil
	return r
}

func (r *relay) Write(p []byte) (int, error) {
	if len(r.filling)+len(p) > cap(r.filling) {
		if err := r.handOver(); err != nil {
			return 0, err
		}
	}
	r.filling = append(r.filling, p...)
	return len(p), nil
}

func (r *relay) handOver() error {
	if err := <-r.sent; err != nil {
		return err
	}
	r.filling, r.going = r.going[:0], r.filling
	go func(block []byte) {
		_, err := r.out.Write(block)
		r.sent <- err
	}(r.going)
	return nil
}

// BenchmarkSending sends an item from memory over loopback, to a reader that drops it.
func BenchmarkSending(b *testing.B) {
	const size = 160_000_000
	id, item := content.InMemory(make([]byte, size))
	all := content.Range{Length: size, Grouped: true}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(b, err)
	defer listener.Close()
	go func() {
		if reader, err := listener.Accept(); err == nil {
			defer reader.Close()
			_, _ = io.Copy(io.Discard, reader)
		}
	}()
	conn, err := net.Dial("tcp", listener.Addr().String())
	check(b, err)
	defer conn.Close()
	run := func(name string, send func() error) {
		b.Run(name, func(b *testing.B) {
			for b.SetBytes(size); b.Loop(); {
				check(b, send())
			}
		})
	}
	buffer := bufio.NewWriterSize(conn, 64<<10)
	run("unverified", func() error { return item.WriteSlice(buffer, all) })
	run("verified", func() error { return item.WriteCheckedSlice(buffer, id, all) })
	for _, block := range []int{256 << 10, 2 << 20} {
		r := newRelay(conn, block)
		run(fmt.Sprintf("verified, by a relay of %d KiB", block>>10), func() error { return item.WriteCheckedSlice(r, id, all) })
	}
}
