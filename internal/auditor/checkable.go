package auditor

import (
	"maps"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// shownHeads has the later heads that this process has been sent, for peers that can check them. Such a peer may
// know a charter that this auditor lacks, or cannot tell from those that retired keys have forged.
type shownHeads struct {
	verified map[signing]*verdict.Certificate
	claimed  map[string]*verdict.Head // each source's last, not verified
}

// A signing is an epoch and the hash of the charter under which it was signed. One certificate of each is enough.
type signing struct {
	epoch   mesh.Epoch
	charter mesh.Hash
}

func signingOf(h *verdict.Head) signing { return signing{h.Epoch, h.Terms.Charter} }

func (in *headInbox) dropShownUpTo(final mesh.Epoch) {
	in.mu.Lock()
	defer in.mu.Unlock()
	maps.DeleteFunc(in.shown.verified, func(of signing, _ *verdict.Certificate) bool { return of.epoch <= final })
	maps.DeleteFunc(in.shown.claimed, func(_ string, h *verdict.Head) bool { return h.Epoch <= final })
}

// checkableBy returns a few certificates whose signers the asker's verdict names. Verified ones
// come first. The others differ from call to call, since lying servers can make any claim.
func (in *headInbox) checkableBy(asker remote.Asker) (certificates []*verdict.Certificate) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for of, c := range in.shown.verified {
		if asker.CanCheck(of.epoch, of.charter) {
			certificates = append(certificates, c)
		}
	}
	for _, h := range in.shown.claimed {
		if asker.CanCheck(h.Epoch, h.Terms.Charter) && in.shown.verified[signingOf(h)] == nil {
			certificates = append(certificates, &h.Certificate)
		}
	}
	return certificates[:min(len(certificates), remote.MaxCheckable)]
}
