package datagram

import (
	"cmp"
	"context"
	"errors"
	"net"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Waking up costs several times as much as an answer. So while requests come
// thick and fast, a server that has run out of them naps, and then takes all that
// have gathered. Otherwise it waits for the next, and answers at once.
const (
	// A nap lasts longestNap, or until napGathers requests are expected. The smallest
	// buffer that a system gives a socket holds four times as many.
	longestNap = 10 * time.Millisecond
	napGathers = 64
	// napWorth is how many it must be expected to gather.
	napWorth = 2
	// paceMemory is about how far back a server looks for their pace.
	paceMemory = 10 * longestNap
)

// intake reads a Server's socket, many datagrams at a time.
type intake struct {
	port     *port
	batches  *ipv4.PacketConn // its ReadBatch serves both families
	messages [takenPerLook]ipv4.Message
	now      time.Time // of the last look
	pace     pace
	bell     *bell // nil while requests come fast
}

func newIntake(p *port) *intake {
	in := &intake{port: p, batches: ipv4.NewPacketConn(p)}
	for i := range in.messages {
		in.messages[i] = ipv4.Message{Buffers: [][]byte{make([]byte, requestHead+mesh.MaxAddress*3)}, OOB: make([]byte, len(control{}.bytes))}
	}
	return in
}

// receive hands over datagrams that have arrived, and reports whether there may be more.
// With wait, it does not return until there is one or the socket is closed.
func (in *intake) receive(ctx context.Context, wait bool, take func([]byte, caller)) (full bool, err error) {
	n := 0
	found := func(uintptr) bool {
		n, err = in.look()
		return n > 0 || err != nil || !wait
	}
	for {
		nap := in.pace.nap()
		if nap > 0 {
			in.removeBell()
		} else if in.bell == nil {
			in.bell, _ = in.port.newBell(ctx) // with none, it naps
		}
		if in.bell != nil && in.bell.Read(found) == nil || found(0) {
			break
		}
		time.Sleep(cmp.Or(nap, longestNap))
	}
	for i := range n {
		m := &in.messages[i]
		c := caller{from: m.Addr.(*net.UDPAddr).AddrPort()}
		c.control.length = copy(c.control.bytes[:], replyControl(m.OOB[:m.NN]))
		take(m.Buffers[0][:m.N], c)
	}
	return n == len(in.messages), err
}

func (in *intake) removeBell() {
	if in.bell != nil {
		in.bell.remove()
		in.bell = nil
	}
}

func (in *intake) look() (int, error) {
	n, err := in.batches.ReadBatch(in.messages[:], unix.MSG_DONTWAIT)
	if err != nil {
		n = 0
	}
	before := in.now
	in.now = time.Now()
	if in.pace.add(n, in.now.Sub(before)); errors.Is(err, unix.EAGAIN) {
		err = nil
	}
	return n, err
}

// pace is about how many requests came in the last paceMemory.
type pace float64

func (p *pace) add(requests int, after time.Duration) {
	*p = *p*pace(max(0, 1-float64(after)/float64(paceMemory))) + pace(requests)
}

// nap returns how long to nap, or zero if that would gather too few.
func (p pace) nap() time.Duration {
	if p < napWorth*pace(paceMemory/longestNap) {
		return 0
	}
	return min(longestNap, time.Duration(pace(paceMemory)*napGathers/p))
}
