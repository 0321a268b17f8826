package auditor

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/uptime"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAuditorsRunEachSlotInItsTimeThoughAllClocksJumpAhead(t *testing.T) {
	virtual(t, func(t *testing.T) {
		var skew atomic.Int64
		c := running(t, func(_ mesh.AuditorID, _ *Config, seams *Seams) {
			seams.Now = func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }
		})
		c.await(0, Final, c.progress(0, 1, 2, 3)+2)
		skew.Store(int64(2500 * time.Millisecond))
		for range 3 {
			e := c.await(0, ReceiptObtained, c.current()+1).Epoch
			if e > c.current() {
				t.Fatalf("a slot of epoch %d was run in epoch %d", e, c.current())
			}
			if c.await(0, Final, e); time.Now().Before(c.Genesis.Schedule.Cutoff(e)) {
				t.Fatalf("epoch %d is final before its time", e)
			}
		}
	})
}

func TestRestartsOfTheProcessesConfirmNoJump(t *testing.T) {
	virtual(t, func(t *testing.T) {
		var skew atomic.Int64
		booted := time.Now()
		c := running(t, func(_ mesh.AuditorID, _ *Config, seams *Seams) {
			seams.Now = func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }
			seams.Uptime = func() uptime.Reading { return uptime.Reading{Boot: "the same", Up: time.Since(booted)} }
		})
		c.await(0, Final, c.progress(0, 1, 2, 3)+2)
		c.progress(0, 1, 2, 3)
		c.stop(0, 1, 2, 3)
		skew.Store(int64(2200 * time.Millisecond))
		c.start(0, 1, 2, 3)
		for range 3 {
			e := c.await(0, Final, c.current()+1)
			if e.Time.Before(c.Genesis.Schedule.Cutoff(e.Epoch)) {
				t.Fatalf("epoch %d is final before its time", e.Epoch)
			}
		}
	})
}
