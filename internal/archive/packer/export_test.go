package packer

import "testing"

// LimitRounds makes a round take at most so many items and stripes, until the test ends.
func LimitRounds(t *testing.T, items, stripes int) {
	wasItems, wasStripes := itemsPerRound, stripesPerRound
	itemsPerRound, stripesPerRound = items, stripes
	t.Cleanup(func() { itemsPerRound, stripesPerRound = wasItems, wasStripes })
}

const NotesDir = notesDir
