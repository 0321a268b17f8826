package inspected

import (
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Test is the daemon's own record of an order. Only the archive knows how it judged the answer.
type Test struct {
	Time time.Time
	// Kind is Read for a test of this daemon during a pause, and Pause for the pause itself.
	Kind inspection.Kind
	Item mesh.ItemID
	// Bytes were served, hashed or witnessed.
	Bytes uint64
	// Trouble is the daemon's last error in it, or nil.
	Trouble error

	nonce [16]byte
}

const recentTests = 48

// recent keeps the latest tests, oldest first.
type recent struct {
	mu    sync.Mutex
	tests []Test
}

// note adds to the record of an order's test.
func (r *recent) note(order *inspection.Order, err error, bytes uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.tests, func(t Test) bool { return t.nonce == order.Nonce })
	if i < 0 {
		r.tests = append(r.tests[max(len(r.tests)+1-recentTests, 0):], Test{Time: time.Now(), Kind: order.Kind, Item: order.Item, nonce: order.Nonce})
		i = len(r.tests) - 1
	}
	if err != nil {
		r.tests[i].Trouble = err
	} else {
		r.tests[i].Bytes += bytes
	}
}

func (r *recent) list() []Test {
	r.mu.Lock()
	defer r.mu.Unlock()
	tests := slices.Clone(r.tests)
	slices.Reverse(tests)
	return tests
}
