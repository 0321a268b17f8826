package auditor

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// A signature shows who has a provider's key, and not which machine that is. A daemon that was left
// running after a move can admit copies that the new machine holds intact. So an auditor carries an
// admission or a withdrawal only if the provider's address in the catalog says the same.

const (
	// testedCopies is how many copies of an admission are asked for.
	testedCopies = 4
	// maxTested bounds the admissions whose tests are remembered.
	maxTested = 1 << 12
)

// admissionTests makes one test of each admission, so that replaying one puts no load on its provider.
type admissionTests struct {
	mu      sync.Mutex
	results map[keys.Signature]func() error
}

// once returns what test did when it was first called for the admission.
func (t *admissionTests) once(a *batch.Admission, test func() error) error {
	t.mu.Lock()
	if t.results[a.Signature] == nil {
		if t.results == nil || len(t.results) == maxTested {
			t.results = map[keys.Signature]func() error{}
		}
		t.results[a.Signature] = sync.OnceValue(test)
	}
	result := t.results[a.Signature]
	t.mu.Unlock()
	return result()
}

// confirm returns nil if the provider's address agrees with a checked admission on some copies, chosen at random.
func (n *node) confirm(ctx context.Context, a *batch.Admission, newest *catalog.Version) error {
	return n.admissions.once(a, func() error {
		var sample []catalog.Item
		for _, i := range rand.Perm(len(a.Items))[:min(len(a.Items), testedCopies)] {
			item, _, err := newest.Item(a.Items[i]) // checkAdmission has found it listed
			if err != nil {
				return err
			}
			sample = append(sample, item)
		}
		provider := &newest.Providers()[a.Provider]
		err := n.providers.Confirm(context.WithoutCancel(ctx), newest.Charter(), provider, a, sample)
		if err != nil {
			n.log.Warn("dropping an admission or withdrawal that the provider's address does not confirm; another machine may have its key", "provider", provider.Name, "error", err)
		}
		return err
	})
}
