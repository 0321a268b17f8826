package auditor

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// A signature shows who has a provider's key, and not which machine that is. A daemon that was left
// running after a move can admit copies that the new machine holds intact. A daemon serves no challenge
// of a copy that it has admitted, so one that passes at the catalog's address refutes the admission.

const (
	// refuteWithin is less than a daemon waits for an auditor's answer.
	refuteWithin = 1500 * time.Millisecond
	// maxTested bounds the admissions whose tests are remembered.
	maxTested = 1 << 12
)

// admissionTests makes one test of each admission, so that replaying one puts no load on its provider.
type admissionTests struct {
	mu      sync.Mutex
	refuted map[keys.Signature]func() bool
}

// once returns what test did when it was first called for the admission.
func (t *admissionTests) once(a *batch.Admission, test func() bool) bool {
	t.mu.Lock()
	if t.refuted[a.Signature] == nil {
		if t.refuted == nil || len(t.refuted) == maxTested {
			t.refuted = map[keys.Signature]func() bool{}
		}
		t.refuted[a.Signature] = sync.OnceValue(test)
	}
	result := t.refuted[a.Signature]
	t.mu.Unlock()
	return result()
}

// refutes reports whether the provider serves a copy, chosen at random, that a checked admission calls lost.
func (n *node) refutes(ctx context.Context, a *batch.Admission, newest *catalog.Version) bool {
	return a.Catalog != batch.Withdrawal && n.admissions.once(a, func() bool {
		item, listed, err := newest.Item(a.Items[rand.N(len(a.Items))])
		if err != nil || !listed {
			return false
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), refuteWithin)
		defer cancel()
		provider := &newest.Providers()[a.Provider]
		if !n.providers.Serves(ctx, newest.Charter(), provider, item) {
			return false
		}
		n.log.Warn("dropping an admission, since its provider serves the copy; another machine may have its key", "provider", provider.Name, "item", item.ID)
		return true
	})
}
