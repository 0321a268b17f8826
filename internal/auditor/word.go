package auditor

import (
	"encoding/json"
	"net/http"
	"slices"

	"github.com/auditmesh/auditmesh/internal/agree/vouch"
	"github.com/auditmesh/auditmesh/internal/mesh"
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
	if charter, err := n.newestCharter(); err != nil || n.snapshot.Load() == nil {
		busy(w, "this auditor cannot read its folder yet")
		return
	} else if !n.mayGive(offered.Word, charter) {
		answer(w, http.StatusForbidden, "the word is not signed by the archive's newest key that this auditor knows, or needs the root key, as for a marked folder")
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

// mayGive reports whether a word is signed by a key that may give it. Only the root vouches for a marked folder.
// The adopted charter's root may too, so that no pending change holds up the word.
func (n *node) mayGive(word vouch.Word, newest *mesh.Charter) bool {
	signers, revoked := []keys.SignKey{newest.Root()}, n.revokedKeys()
	if adopted, divided := n.latest.Load().after.Authority(); divided {
		signers = append(signers, adopted.Root)
	}
	if !word.Marked {
		signers = append(signers, newest.KeysThat(mesh.MayVouch)...)
	}
	return slices.ContainsFunc(signers, func(key keys.SignKey) bool { return !revoked[key] && word.SignedBy(key, n.mesh) })
}

func (s *session) hearWord(offered offeredWord) {
	effects, err := s.machine.TakeWord(s.now(), offered.Word)
	if s.apply(effects); err == nil {
		s.log.Info("the archive has vouched for this auditor", "final_epoch", offered.Final)
		s.watch()
	}
	offered.refusal <- err
}
