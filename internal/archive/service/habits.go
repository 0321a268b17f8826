package service

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
)

// habitsFile is a cache. A service without it learns the habits again in two days.
const habitsFile = "habits.json"

type habits struct {
	Hour      time.Time    `json:"hour"`      // the last that was observed
	Providers []plan.Habit `json:"providers"` // by ID
}

func readHabits(a *archive.Archive) (h habits) {
	if found, _ := a.ReadNote(habitsFile, &h); !found {
		return habits{}
	}
	return h
}

// observeHabits records which providers a verdict has failed, once in each hour.
func observeHabits(a *archive.Archive, h *health.Health, cutoff time.Time) {
	known, hour := readHabits(a), cutoff.UTC().Truncate(time.Hour)
	if h.Thin || hour.Equal(known.Hour) {
		return
	}
	now := habits{hour, make([]plan.Habit, len(h.Providers))}
	copy(now.Providers, known.Providers)
	for p := range now.Providers {
		audited := h.Providers[p].Audited()
		now.Providers[p].Observe(hour.Hour(), audited.ProvenFailed())
	}
	_ = a.WriteNote(habitsFile, now) // without it, copies are only spread less well
}

// Sleeps returns, by provider ID, the hours at which the service has usually seen each away.
func Sleeps(a *archive.Archive) (sleeps []plan.Hours) {
	for _, habit := range readHabits(a).Providers {
		sleeps = append(sleeps, habit.Sleeps())
	}
	return sleeps
}
