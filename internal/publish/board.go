package publish

import (
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
)

// Board holds the newest certified bulletin, in memory, for serving. The zero value
// is empty. It is safe for concurrent use.
type Board struct {
	mu     sync.Mutex
	newest *Posting
}

// Posting is what a board holds at one time.
type Posting struct {
	Bulletin *bulletin.Bulletin // nil before the first
	Encoded  []byte
	// Superseded is closed when a newer bulletin is posted.
	Superseded chan struct{}
}

// Newest returns what the board holds now.
func (b *Board) Newest() *Posting {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.current()
}

func (b *Board) current() *Posting {
	if b.newest == nil {
		b.newest = &Posting{Superseded: make(chan struct{})}
	}
	return b.newest
}

// Post serves a bulletin that the caller has verified, unless the board has one as new.
func (b *Board) Post(certified *bulletin.Bulletin) {
	next := &Posting{certified, certified.Encode(), make(chan struct{})}
	b.mu.Lock()
	defer b.mu.Unlock()
	old := b.current()
	if old.Bulletin == nil || old.Bulletin.Head.Compare(certified.Head.Serial) < 0 {
		b.newest = next
		close(old.Superseded)
	}
}
