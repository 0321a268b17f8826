package packer

import (
	"testing"
	"time"
)

// LimitRounds makes a round take at most so many items and stripes, until the test ends.
func LimitRounds(t *testing.T, items, stripes int) {
	wasItems, wasStripes := itemsPerRound, stripesPerRound
	itemsPerRound, stripesPerRound = items, stripes
	t.Cleanup(func() { itemsPerRound, stripesPerRound = wasItems, wasStripes })
}

// SlowAfter lets an upload count as slow sooner, until the test ends.
func SlowAfter(t *testing.T, least time.Duration) {
	was := leastSlow
	leastSlow = least
	t.Cleanup(func() { leastSlow = was })
}

const NotesDir = notesDir
