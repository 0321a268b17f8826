package auditor

import (
	"encoding/json"
	"net/http"

	"github.com/auditmesh/auditmesh/internal/agree/vouch"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// An offeredWord is a word of the archive's on its way to the machine.
type offeredWord struct {
	vouch.Word
	refusal chan error // gets nil if the machine takes it
}

// takeWord accepts the archive's word that no verdict follows this auditor's last.
func (n *node) takeWord(w http.ResponseWriter, r *http.Request) {
	data, ok := readUpload(w, r, vouch.MaxBytes)
	if !ok {
		return
	}
	offered := offeredWord{refusal: make(chan error, 1)}
	if err := json.Unmarshal(data, &offered.Word); err != nil {
		answer(w, http.StatusBadRequest, err.Error())
		return
	}
	if key, err := n.archiveKey(); err != nil || n.snapshot.Load() == nil {
		busy(w, "this auditor cannot read its folder yet")
		return
	} else if !offered.SignedBy(key, n.mesh) {
		answer(w, http.StatusForbidden, "the word is not signed by the archive's newest key that this auditor knows")
		return
	}
	select {
	case n.words <- offered:
	case <-r.Context().Done():
		return
	}
	if err := <-offered.refusal; err != nil {
		answer(w, http.StatusConflict, err.Error())
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

// archiveKey returns the key that may sign the next change, and never one from before the genesis.
func (n *node) archiveKey() (keys.SignKey, error) {
	seq := n.catalog.Head().Seq
	if seq <= n.cfg.Genesis.Catalog.Seq {
		return n.cfg.Genesis.Charter.Archive, nil
	}
	charter, _, err := n.catalog.Charter(seq)
	if err != nil {
		return keys.SignKey{}, err
	}
	return charter.Archive, nil
}

func (s *session) hearWord(offered offeredWord) {
	effects, err := s.machine.TakeWord(s.now(), offered.Word)
	if s.apply(effects); err == nil {
		s.log.Info("the archive has vouched for this auditor", "final_epoch", offered.Final)
		s.watch()
	}
	offered.refusal <- err
}
