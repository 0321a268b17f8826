// Package homeline makes connections on loopback behave as if they crossed a volunteer's line.
// It needs no privileges and no kernel queueing discipline.
//
// All connections of a line share its two rates, packet by packet. Delay is added to each exchange
// of a request and its answer. No packet is lost, and TCP's slow start is left out.
package homeline

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Mbit is a rate of one megabit a second, in bytes a second.
const Mbit = 1e6 / 8

const (
	packet = 1500
	// turn is the most time that one connection has the line before the next one's turn.
	// Timers are too coarse to pace a fast line in single packets.
	turn = 2 * time.Millisecond
)

// Shape describes a line. The zero value slows nothing.
type Shape struct {
	// Up and Down are in bytes a second. Zero means no limit.
	Up, Down float64
	// RoundTrip is added to each exchange, and once more for a new connection.
	RoundTrip time.Duration
}

// Lines that volunteers and cheats have.
var (
	DSL       = Shape{Up: 2 * Mbit, Down: 16 * Mbit, RoundTrip: 40 * time.Millisecond}
	Cable     = Shape{Up: 20 * Mbit, Down: 200 * Mbit, RoundTrip: 30 * time.Millisecond}
	Satellite = Shape{Up: 3 * Mbit, Down: 25 * Mbit, RoundTrip: 600 * time.Millisecond}
	Fibre     = Shape{Up: 1000 * Mbit, Down: 1000 * Mbit, RoundTrip: 10 * time.Millisecond}
)

// Crowded returns the line as it is while other traffic takes a share of its uplink, and keeps
// a queue in its router.
func (s Shape) Crowded(share float64, queue time.Duration) Shape {
	return Shape{Up: s.Up * (1 - share), Down: s.Down, RoundTrip: s.RoundTrip + queue}
}

// Line is one home's line. It is safe for concurrent use.
type Line struct {
	up, down  direction
	roundTrip atomic.Int64
}

// New returns a line of a shape.
func New(shape Shape) *Line {
	l := new(Line)
	l.Reshape(shape)
	return l
}

// Reshape changes the line, also for the connections that are open.
func (l *Line) Reshape(shape Shape) {
	l.up.setRate(shape.Up)
	l.down.setRate(shape.Down)
	l.roundTrip.Store(int64(shape.RoundTrip))
}

// Traffic returns the bytes that the home has sent and received.
func (l *Line) Traffic() (sent, received int64) { return l.up.carried.Load(), l.down.carried.Load() }

// Listen returns a listener in the home.
func (l *Line) Listen(inner net.Listener) net.Listener { return listener{inner, l} }

// Dial connects from the home, through dialer.
func (l *Line) Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	inner, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return l.cross(inner), nil
}

type listener struct {
	net.Listener
	line *Line
}

func (l listener) Accept() (net.Conn, error) {
	inner, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.line.cross(inner), nil
}

// direction is the uplink or the downlink.
type direction struct {
	limiter atomic.Pointer[rate.Limiter]
	carried atomic.Int64
}

func (d *direction) setRate(bytesASecond float64) {
	if bytesASecond == 0 {
		d.limiter.Store(rate.NewLimiter(rate.Inf, 1<<20))
		return
	}
	d.limiter.Store(rate.NewLimiter(rate.Limit(bytesASecond), 2*max(packet, int(bytesASecond*turn.Seconds()))))
}

// portion returns how many of n bytes fit in one turn. It is half of the limiter's burst, so that
// a timer that fires late costs the line nothing.
func (d *direction) portion(n int) int { return min(n, d.limiter.Load().Burst()/2) }

// carry waits until n bytes have crossed.
func (d *direction) carry(n int) {
	limiter := d.limiter.Load()
	d.carried.Add(int64(n))
	time.Sleep(limiter.ReserveN(time.Now(), min(n, limiter.Burst())).Delay())
}

type conn struct {
	net.Conn
	line *Line
	// owed is how many round trips the next bytes that arrive must wait.
	owed atomic.Int64
}

func (l *Line) cross(inner net.Conn) net.Conn {
	c := &conn{Conn: inner, line: l}
	c.owed.Store(2)
	return c
}

func (c *conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:c.line.down.portion(len(p))])
	if n > 0 {
		time.Sleep(time.Duration(c.owed.Swap(0) * c.line.roundTrip.Load()))
		c.line.down.carry(n)
	}
	return n, err
}

func (c *conn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		n := c.line.up.portion(len(p) - written)
		c.line.up.carry(n)
		c.owed.CompareAndSwap(0, 1)
		n, err = c.Conn.Write(p[written : written+n])
		written += n
	}
	return written, err
}
