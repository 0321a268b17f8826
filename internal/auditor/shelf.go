package auditor

import (
	"errors"
	"sync"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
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

// resting returns a final verdict as it is kept for the next epoch: without its input
// set, and with its table ready for the arena's files. Each is many megabytes.
func (s *session) resting(h *held) *held {
	return &held{table: h.table.Moved(s.arena.KeepLater), next: h.next, after: h.after, certificate: h.certificate}
}

// shelf is the only writer of the published folder. The folder stages one
// verdict at a time, and the shelf shares that place between verdicts that are
// computed here and those that are fetched.
type shelf struct {
	*publish.Dir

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
		if charter == nil { // history needs none: its charters came with its path
			continue
		}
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
	return s.Publish(&verdict.Head{Header: h.table.Header, Certificate: *h.certificate})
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

// load reads the latest published verdict. It returns nil if there is none.
func (s *shelf) load() (*held, error) {
	head := s.Latest()
	if head == nil {
		return nil, nil
	}
	table, tableErr := s.Table(head.Epoch)
	next, nextErr := s.Charter(head.Next.Charter)
	after, afterErr := s.Charter(head.After.Charter)
	if err := errors.Join(tableErr, nextErr, afterErr); err != nil {
		return nil, err
	}
	return &held{table: table, next: next, after: after, certificate: &head.Certificate}, nil
}
