package scrub

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	day = 24 * time.Hour
	// The disk reads 150 MB a second, in steps of 9 GB so that a test has few.
	stepBytes, stepTime = 9e9, time.Minute
)

// disk is a store in virtual time. Its copies' offsets count steps.
type disk struct {
	readAt     map[mesh.ItemID][]time.Time // for each step, when it was last read
	trouble    map[mesh.ItemID]error
	unmounted  bool
	saved      []byte
	longestGap time.Duration
	busy, on   time.Duration
}

// newDisk returns a disk with so many terabytes, in copies of very uneven sizes.
func newDisk(random *rand.Rand, terabytes float64) *disk {
	d := &disk{readAt: map[mesh.ItemID][]time.Time{}, trouble: map[mesh.ItemID]error{}, saved: []byte("{}")}
	for steps := int(terabytes * 1e12 / stepBytes); steps > 0; {
		steps -= len(d.readAt[d.add(random)])
	}
	return d
}

func (d *disk) add(random *rand.Rand) (id mesh.ItemID) {
	for i := range id {
		id[i] = byte(random.Uint32())
	}
	for range 1 + random.IntN(1+random.IntN(1+random.IntN(40))) {
		d.readAt[id] = append(d.readAt[id], time.Now())
	}
	return id
}

func (d *disk) List(_ context.Context, first byte) (ids []mesh.ItemID, _ error) {
	if d.unmounted {
		return nil, errors.New("the store is not there")
	}
	for id := range d.readAt {
		if id[0] == first {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

func (d *disk) Verify(ctx context.Context, id mesh.ItemID, offset uint64) (uint64, bool, error) {
	if d.trouble[id] != nil {
		return 0, false, d.trouble[id]
	}
	if !wait.For(ctx, stepTime) {
		return 0, false, ctx.Err()
	}
	steps := d.readAt[id]
	d.busy, d.longestGap, steps[offset] = d.busy+stepTime, max(d.longestGap, time.Since(steps[offset])), time.Now()
	return 1, int(offset)+1 < len(steps), nil
}

// run scrubs for a time, and then crashes: what the scrubber saves as it stops is lost.
func (d *disk) run(t *testing.T, span time.Duration) Progress {
	ctx, cancel := context.WithTimeout(t.Context(), span)
	defer cancel()
	var state State
	if err := json.Unmarshal(d.saved, &state); err != nil {
		t.Fatal(err)
	}
	s := New(Config{Store: d, Every: DefaultEvery, Log: slog.New(slog.DiscardHandler), Save: func(state *State) {
		if ctx.Err() == nil {
			d.saved, _ = json.Marshal(state)
		}
	}}, state)
	s.Run(ctx)
	d.on += span
	return s.Progress()
}

// oldest returns the longest that any byte has been unread by now.
func (d *disk) oldest() (age time.Duration) {
	for _, steps := range d.readAt {
		for _, at := range steps {
			age = max(age, time.Since(at))
		}
	}
	return age
}

func TestEveryByteIsReadWithinThirtyDaysOnAMachineThatIsOftenOff(t *testing.T) {
	for seed, c := range []struct {
		name      string
		terabytes float64
		on, off   time.Duration
		mostBusy  float64 // of the time that it is on
	}{
		{"always on", 4, 10 * day, 0, 0.02},
		{"on for eight hours a day", 4, 8 * time.Hour, 16 * time.Hour, 0.06},
		{"large, and on for eight hours a day", 20, 8 * time.Hour, 16 * time.Hour, 0.25},
		{"off at weekends", 20, 4 * day, 3 * day, 0.15},
		{"crashes every ten minutes", 1, 10 * time.Minute, 0, 0.02},
	} {
		t.Run(c.name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				d, began := newDisk(random, c.terabytes), time.Now()
				for added := 0; time.Since(began) < 90*day; time.Sleep(c.off) {
					d.run(t, c.on*3/4+time.Duration(random.Int64N(int64(c.on/2))))
					for ; added < int(time.Since(began)/(5*day)); added++ {
						d.add(random)
					}
				}
				gap, busy := max(d.longestGap, d.oldest()), float64(d.busy)/float64(d.on)
				if t.Logf("longest gap %.1f days; the disk is busy for %.1f%%", gap.Hours()/24, 100*busy); gap > DefaultEvery || busy > c.mostBusy {
					t.Fail()
				}
			})
		})
	}
}

func TestALongAbsenceOrAChangedClockCostsOnePassAtMost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := newDisk(rand.New(rand.NewPCG(1, 0)), 4)
		d.run(t, 5*day)
		time.Sleep(365 * day)
		d.busy = 0
		if d.run(t, 4*time.Hour); d.busy > 2*time.Hour {
			t.Errorf("in a hurry it took %v of 4 hours", d.busy)
		}
		if d.run(t, day); d.oldest() > 2*day || d.busy > 9*time.Hour { // one pass takes 7.4
			t.Errorf("after a year off: a byte is %v old, after %v of reading", d.oldest(), d.busy)
		}

		d.saved, _ = json.Marshal(State{Began: time.Now().Add(3650 * day), Next: mesh.ItemID{0x80}})
		if d.run(t, 26*day); d.oldest() > 26*day {
			t.Errorf("after the clock was put back: a byte is %v old", d.oldest())
		}
	})
}

func TestWhatCannotBeReadIsReadWhenItIsBackAndHoldsUpNothingElse(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 0))
		d := newDisk(random, 1)
		away, rotten := mesh.ItemID{1}, mesh.ItemID{2}
		d.readAt[away], d.readAt[rotten] = []time.Time{time.Now()}, nil
		d.trouble[away], d.trouble[rotten] = errors.New("its disk is not mounted"), ErrLost
		if got := d.run(t, 20*day); got.Unread != 1 || got.Damaged != 1 || got.Share < 0.79 {
			t.Errorf("%+v", got)
		}
		delete(d.trouble, away)
		if got := d.run(t, time.Hour); got.Unread != 0 || time.Since(d.readAt[away][0]) > time.Hour {
			t.Errorf("once the copy is back: %+v", got)
		}

		d.unmounted = true
		if got := d.run(t, 4*day); time.Since(got.Due) < 4*day {
			t.Errorf("without a store, it does not show that it is behind: %+v", got)
		}
		d.unmounted = false
		if d.run(t, 2*day); d.oldest() > 26*day {
			t.Errorf("a byte is %v old", d.oldest())
		}
	})
}
