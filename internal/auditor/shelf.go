package auditor

import (
	"sync"
	"sync/atomic"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish"
)

// held is a verdict in memory, with the charters that it names. It is immutable.
type held struct {
	table       *verdict.Table
	next, after *mesh.Charter
	// certificate is nil until the verdict is final, and for the origin.
	certificate *verdict.Certificate
	// set is nil unless the verdict was computed here and is not yet published.
	set *inputs.Set
}

func origin(g *mesh.Genesis) *held {
	return &held{table: verdict.Origin(g), next: g.Charter, after: g.Charter}
}

func (h *held) summary() replica.Verdict {
	return replica.Verdict{
		Epoch: h.table.Epoch, Root: h.table.Root(), Inputs: h.table.Inputs, Adopted: h.table.After.Catalog,
		Next: h.next, After: h.after, Certificate: h.certificate,
	}
}

func (h *held) certified(c *verdict.Certificate) *held {
	final := *h
	final.certificate = c
	return &final
}

// resting returns a final verdict as it is kept for the next epoch: without its input set,
// which is many megabytes. The table stays in memory, since a mapped file can fail any reader.
func (h *held) resting() *held {
	return &held{table: h.table, next: h.next, after: h.after, certificate: h.certificate}
}

// shelf is the only writer of the published folder. The folder stages one
// verdict at a time, and the shelf shares that place between verdicts that are
// computed here and those that are fetched.
type shelf struct {
	*publish.Dir
	reckoned reckoning // as it was stored at the start
	// doubts has, by name, why the files of a change or an epoch that are there could not be checked.
	doubts sync.Map
	// unannounced is the last verdict published, until the node has moved on to it.
	unannounced atomic.Pointer[held]

	mu     sync.Mutex
	staged *held
}

// stage stores a verdict that is not certified yet.
func (s *shelf) stage(h *held) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stageLocked(h)
}

func (s *shelf) stageLocked(h *held) error {
	s.staged = nil
	var encoded [][]byte
	if h.set != nil {
		encoded = h.set.Pieces()
	}
	for _, charter := range []*mesh.Charter{h.next, h.after} {
		if err := s.AddCharter(charter); err != nil {
			return err
		}
	}
	if err := s.Stage(h.table, encoded...); err != nil {
		return err
	}
	s.staged = h
	return nil
}

// publish serves a certified verdict, and stages it first unless it still is.
func (s *shelf) publish(h *held) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.staged == nil || s.staged.table != h.table {
		if err := s.stageLocked(h); err != nil {
			return err
		}
	}
	s.staged = nil
	err := s.Publish(&verdict.Head{Header: h.table.Header, Certificate: *h.certificate})
	// It is served once its head is on disk, even if a later write fails.
	if latest := s.Latest(); latest != nil && latest.Epoch == h.table.Epoch {
		s.unannounced.Store(h.resting())
	}
	return err
}

// announced notes that the node has moved on to the verdict of epoch e.
func (s *shelf) announced(e mesh.Epoch) {
	if h := s.unannounced.Load(); h != nil && h.table.Epoch <= e {
		s.unannounced.CompareAndSwap(h, nil)
	}
}

// holds reports whether an epoch's files seem to be in order. It reads only the head.
func (s *shelf) holds(e mesh.Epoch) bool {
	_, err := s.Head(e)
	return err == nil && s.HasTable(e) && s.Has(layout.Inputs(e)) && !s.doubted(layout.Epoch(e))
}

// serves reports whether one of an epoch's files, or its proofs, can be served. An old handover has only its head.
func (s *shelf) serves(e mesh.Epoch, file string) bool {
	return s.Has(layout.Head(e)) && (file == "head" || s.HasTable(e)) && (file != "inputs" || s.Has(layout.Inputs(e)))
}

func (s *shelf) doubted(name string) bool {
	_, doubted := s.doubts.Load(name)
	return doubted
}

// stagedWith returns the staged verdict if it has the given root.
func (s *shelf) stagedWith(root mesh.Hash) *held {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.staged == nil || s.staged.table.Root() != root {
		return nil
	}
	return s.staged
}
