package mesh

import (
	"fmt"
	"time"
)

// Slots in an epoch of a real mesh. With fewer, a third of the auditors could
// fail a perfect provider. Test meshes may use 1 to MaxSlots.
const (
	StandardSlots = 10
	MaxSlots      = 16
)

// standardGrace lets the last read of an epoch have its whole time to answer, and its leeway for
// a stall of the auditor, and leaves time in which the last batch is signed, sent and stored.
const standardGrace = 10 * time.Second

// Schedule maps epochs and slots to wall-clock time. It is fixed at genesis.
type Schedule struct {
	First       Epoch `json:"first_epoch"`
	StartMillis int64 `json:"start_unix_ms"` // when First begins
	EpochMillis int64 `json:"epoch_ms"`
	Slots       int   `json:"slots"`
	GraceMillis int64 `json:"grace_ms"` // from an epoch's end to its cutoff
}

// NewSchedule returns a standard schedule whose epoch 1 begins at start. The
// grace lets the last challenges be answered and then acknowledged.
func NewSchedule(start time.Time, epoch time.Duration) Schedule {
	return Schedule{
		First:       1,
		StartMillis: start.UnixMilli(),
		EpochMillis: epoch.Milliseconds(),
		Slots:       StandardSlots,
		GraceMillis: min(standardGrace, epoch/5).Milliseconds(),
	}
}

// EpochLength returns the time between the starts of two epochs.
func (s Schedule) EpochLength() time.Duration { return time.Duration(s.EpochMillis) * time.Millisecond }

// SlotLength returns the time between the starts of two slots.
func (s Schedule) SlotLength() time.Duration { return s.EpochLength() / time.Duration(s.Slots) }

// Grace returns the time from an epoch's end to its cutoff.
func (s Schedule) Grace() time.Duration { return time.Duration(s.GraceMillis) * time.Millisecond }

// Start returns when epoch e begins.
func (s Schedule) Start(e Epoch) time.Time {
	return time.UnixMilli(s.StartMillis + (int64(e)-int64(s.First))*s.EpochMillis)
}

// SlotStart returns when a slot of epoch e begins.
func (s Schedule) SlotStart(e Epoch, slot Slot) time.Time {
	return s.Start(e).Add(time.Duration(slot) * s.SlotLength())
}

// SlotNumber counts slots from the first of epoch 0, so that any two can be compared.
type SlotNumber int64

// Number returns the number of a slot.
func (s Schedule) Number(e Epoch, slot Slot) SlotNumber {
	return SlotNumber(e)*SlotNumber(s.Slots) + SlotNumber(slot)
}

// Cutoff returns when auditors stop acknowledging batches of epoch e.
func (s Schedule) Cutoff(e Epoch) time.Time { return s.Start(e + 1).Add(s.Grace()) }

// At returns the epoch and slot that contain t, or false before the first.
func (s Schedule) At(t time.Time) (Epoch, Slot, bool) {
	since := t.UnixMilli() - s.StartMillis
	if since < 0 {
		return 0, 0, false
	}
	e := s.First + Epoch(since/s.EpochMillis)
	return e, Slot(min(int(t.Sub(s.Start(e))/s.SlotLength()), s.Slots-1)), true
}

// Upcoming returns the first epoch that begins half an epoch or more after t.
// It is the first for which news at t comes in good time.
func (s Schedule) Upcoming(t time.Time) Epoch {
	if e, _, begun := s.At(t.Add(s.EpochLength()/2 - time.Millisecond)); begun {
		return e + 1
	}
	return s.First
}

// Check returns the reason, if any, why s would void a promise.
func (s Schedule) Check(test bool) error {
	const month = 31 * 24 * 3_600_000
	switch {
	case s.First == 0 || s.First > 1<<40:
		return fmt.Errorf("the first epoch is %d; it must be from 1 to 2^40", s.First)
	case s.StartMillis < 0 || s.StartMillis > 1<<43:
		return fmt.Errorf("the start time, %d ms after 1970, is out of range", s.StartMillis)
	case s.Slots < 1 || s.Slots > MaxSlots:
		return fmt.Errorf("an epoch has %d slots; it must have 1 to %d", s.Slots, MaxSlots)
	case !test && s.Slots != StandardSlots:
		return fmt.Errorf("an epoch has %d slots; only with %d can a third of the auditors neither fail a good provider nor hide a bad one",
			s.Slots, StandardSlots)
	case s.EpochMillis < 100 || s.EpochMillis > month:
		return fmt.Errorf("an epoch lasts %d ms; it must last from 100 ms to 31 days", s.EpochMillis)
	case s.GraceMillis <= 0 || s.GraceMillis > s.EpochMillis/3:
		return fmt.Errorf("the grace before cutoff is %d ms; it must be positive and at most a third of an epoch", s.GraceMillis)
	}
	return nil
}
