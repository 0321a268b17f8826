package pace

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// try has so many reads a second arrive, each from another address.
func (r *rush) try(line *Line, perSecond time.Duration) {
	daemon := http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		_ = line.InTurn(request, 1024, func() { _, _ = w.Write(make([]byte, 3000)) })
	})
	for wait.For(r.ctx, time.Second/perSecond) {
		r.readers.Go(func() { r.ask(daemon, Reader{Path: "/"}) })
	}
}

func TestTrafficShowsWhetherALineIsThin(t *testing.T) {
	trial := func(r *rush, line *Line) { r.try(line, 12) }
	unseen := func(r *rush, line *Line) {
		r.readers.Go(func() { r.try(line, 1) })
		time.Sleep(3 * time.Second)
		r.readUnseen(1)
	}
	seen := func(r *rush, _ *Line) {
		s := r.router.dial(20 * time.Millisecond)
		_, _ = (&download{ctx: r.ctx, uplink: r.uplink, w: s, conn: &connection{socket: s, peer: public}}).Write(make([]byte, 3<<20))
	}
	othersUpload := func(r *rush) { r.router.pass(time.Now(), 10*r.router.bytesPerSecond) }
	for name, c := range map[string]struct {
		bytesPerSecond int
		load           func(*rush, *Line)
		want           Breadth
	}{
		"a trial on a thin line":           {15_000, trial, Thin},
		"a trial on 2 Mbit/s":              {250_000, trial, Unmeasured},
		"an unseen download on a thin one": {40_000, unseen, Thin},
		"an unseen download on 2 Mbit/s":   {250_000, unseen, Ample},
		"a download on 2 Mbit/s":           {250_000, seen, Ample},
		"challenges behind others' upload": {250_000, func(r *rush, line *Line) { time.AfterFunc(5*time.Second, func() { othersUpload(r) }); r.try(line, 1) }, Unmeasured},
		"a trial behind it, once measured": {250_000, func(r *rush, line *Line) { seen(r, line); othersUpload(r); trial(r, line) }, Ample},
	} {
		var line *Line
		withRush(t, 1, time.Minute, 40*time.Second, func(r *rush) {
			r.router.bytesPerSecond = c.bytesPerSecond
			line = r.useTestedLine(20 * time.Millisecond)
			c.load(r, line)
		})
		if got := line.Breadth(); got != c.want {
			t.Errorf("%s: the breadth is %v, want %v", name, got, c.want)
		}
	}
}

func TestAnOutageOfTheAuditorsMakesNoLineThin(t *testing.T) {
	for _, silent := range []bool{false, true} {
		for _, outage := range []time.Duration{40 * time.Second, time.Hour} {
			var line *Line
			withRush(t, 100, time.Minute, time.Minute, func(r *rush) {
				down := time.Now().Add(3 * time.Second)
				line = r.useLine(Config{Landmarks: func() *Landmarks { return farAuditors }, Dial: func(ctx context.Context, address string) (net.Conn, error) {
					if lasted := time.Since(down); lasted > 0 && lasted < outage && (!silent || !wait.Until(ctx, down.Add(outage))) {
						return nil, net.ErrClosed
					}
					return r.router.handshake(20*time.Millisecond)(ctx, address)
				}})
				r.try(line, 12)
			})
			if line.Breadth() == Thin {
				t.Errorf("100 Mbit/s are thin after an outage of %v (silent: %t)", outage, silent)
			}
		}
	}
}
