package auditor

import (
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// writingSession returns a new auditor's session during a write that never ends, so that no effect is released.
func writingSession(t *testing.T) *session {
	cfg, seams := newCluster(t, nil).setup(0)
	n := newNode(cfg, seams, newMetrics())
	s := &session{node: n, final: must(n.openDisk()), wake: time.NewTimer(0), outbox: outbox{steps: make([]step, 1), writing: 1}}
	n.openHistory(nil)
	s.machine = replica.New(replica.Config{Genesis: cfg.Genesis}, s.final.summary(), replica.Log{})
	return s
}

// nextVerdict returns an input set that adopts a change, and a verdict on it.
func (s *session) nextVerdict(change uint64) (*inputs.Set, *held) {
	set, h := inputs.New(s.final.table.Epoch+1, mesh.CatalogRef{Seq: change}, nil, nil), s.final.resting()
	h.table, h.set = verdict.Origin(s.cfg.Genesis), set
	h.table.Epoch, h.table.Inputs = set.Epoch, set.Root()
	return set, h
}

// Requests wait for the disk. So the first result can answer the third request, before the second has begun.
func TestTheResultOfAReplacedRequestIsNotPublished(t *testing.T) {
	s := writingSession(t)
	a, onA := s.nextVerdict(1)
	b, onB := s.nextVerdict(2)
	for _, set := range []*inputs.Set{a, b, a} {
		s.apply(replica.Effects{Compute: set})
	}
	s.hearComputed(onA)
	s.hearComputed(onB)
	if s.apply(replica.Effects{Final: new(onA.summary())}); s.final.table != onA.table {
		t.Error("the certificate was put on the table of another input set")
	}
}

func TestASearchingAuditorChecksOffersAgainAfterAVerdictThatItComputed(t *testing.T) {
	for _, searching := range []bool{true, false} {
		s, later := writingSession(t), &verdict.Certificate{Epoch: 3}
		if searching {
			s.findings = make(chan finding)
		}
		s.heads.offer("server", later)
		s.heads.takeUnread()
		_, s.computed = s.nextVerdict(1)
		s.apply(replica.Effects{Final: new(s.computed.summary())})
		if _, offered := s.heads.takeUnread(); slices.Contains(offered, later) != searching {
			t.Errorf("searching is %v, and %d offers are to be checked again", searching, len(offered))
		}
	}
}
