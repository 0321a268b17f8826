package publishtest

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Bulletin returns a certified bulletin that builds on the last verdict. It does not post it.
func (m *Mesh) Bulletin(at time.Time, entries ...bulletin.Entry) *bulletin.Bulletin {
	list := bulletin.NewList(entries)
	serial := bulletin.Serial{Epoch: m.Last.Epoch, Millis: uint64(at.UnixMilli())}
	header := bulletin.Header{Serial: serial, Charter: m.Last.Next.Charter, List: list.Commitment()}
	roster := m.Charter(m.Last.Next).Roster
	return &bulletin.Bulletin{Head: CertifyBulletin(m.Last.Mesh, header, roster, roster.Quorum()), List: list}
}

// CertifyBulletin returns h with the signatures of the first seats of a roster.
func CertifyBulletin(meshID mesh.Hash, h bulletin.Header, roster mesh.Roster, signers int) bulletin.Head {
	shares := map[int]keys.BLSSignature{}
	for seat, a := range roster[:signers] {
		shares[seat] = secret(a.ID).SignBLS(h.Digest(meshID))
	}
	sum, err := verdict.NewPanel(meshID, roster).Aggregate(shares)
	if err != nil {
		panic(err) // the shares are our own
	}
	return bulletin.Head{Header: h, Aggregate: sum}
}
