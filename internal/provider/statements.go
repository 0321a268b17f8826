package provider

import (
	"maps"
	"net/http"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
)

// An old machine may still have the provider's key, and admit copies that this one holds intact.
// Auditors test an admission on only a few of its copies, which may really be lost here too. So their
// reads name the admission, and the daemon disowns any that it has not made.

// statementEpochs is for how many epochs after its own an admission is remembered.
const statementEpochs = 2

// statements are the admissions and withdrawals that the daemon has lately made.
type statements struct {
	mu     sync.Mutex
	madeIn map[string]mesh.Epoch // by subject; nil if the daemon does not own up
}

// statementsNote, in Config.Notes, keeps them over a restart, after which the daemon would otherwise disown them.
const statementsNote = "statements.json"

// recallStatements has the daemon disown, from now on, all that it has not said.
func (s *Server) recallStatements() {
	var saved map[string]mesh.Epoch
	if err := s.readNote(statementsNote, &saved); err != nil {
		s.config.Log.Warn("cannot recall the daemon's latest admissions, so they count once it has made them again", "error", err)
	}
	s.stated.mu.Lock()
	defer s.stated.mu.Unlock()
	s.stated.madeIn = map[string]mesh.Epoch{}
	maps.Copy(s.stated.madeIn, saved)
}

// noteStatement is statements.note, and saves the result.
func (s *Server) noteStatement(epoch mesh.Epoch, items []mesh.ItemID, withdrawn bool) {
	_ = s.writeNote(statementsNote, s.stated.note(epoch, items, withdrawn)) // without it, a restart only delays them
}

// note takes copies that are about to be admitted, or withdrawn. It sorts them, so that each
// part that is signed has the same copies at every try. It returns all that is remembered.
func (s *statements) note(epoch mesh.Epoch, items []mesh.ItemID, withdrawn bool) map[string]mesh.Epoch {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.madeIn, func(_ string, in mesh.Epoch) bool { return in+statementEpochs < epoch })
	slices.SortFunc(items, catalog.CompareIDs)
	for part := range slices.Chunk(items, batch.MaxAdmitted) {
		a := batch.Admission{Items: part}
		if withdrawn {
			a.Catalog = batch.Withdrawal
		}
		s.madeIn[a.Subject().String()] = epoch
	}
	return maps.Clone(s.madeIn)
}

// disown returns a refusal if a read tests an admission that another machine has made.
func (s *statements) disown(r *http.Request) error {
	subject := r.Header.Get(batch.SubjectHeader)
	if subject == "" {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, made := s.madeIn[subject]; made || s.madeIn == nil {
		return nil
	}
	return fault.Refuse(http.StatusConflict, "this daemon has made no such admission")
}
