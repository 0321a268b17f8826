package archive

import (
	"testing"
	"time"
)

// HasFate reports whether starting again knows what to do with a kind of record.
func HasFate(kind uint8) bool { return fates[kind] != 0 }

// KeepTickets lets a waiting command keep its place however seldom it looks, until the test ends.
func KeepTickets(t *testing.T) {
	was := ticketLife
	ticketLife = time.Hour
	t.Cleanup(func() { ticketLife = was })
}
