package sim

import (
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// Short epochs of few slots put many cutoffs into a storm.
const (
	epochLength = 4 * time.Second
	slots       = 2
	grace       = time.Second
)

// charters is the fixed part of a mesh, shared by all runs of one size.
type charters struct {
	genesis    *mesh.Genesis
	meshID     mesh.Hash
	secrets    []*keys.Secret // by ID
	archiveKey *keys.Secret
	// change is the archive's only change. It brings in the charter changed,
	// which drops auditor 0 and adds one, so that every seat shifts, or replaces them all.
	change  mesh.CatalogRef
	changed *mesh.Charter
}

var chartersBySize sync.Map

// chartersFor returns a mesh of n, whose change replaces so many of the first auditors.
func chartersFor(n, replaced int) *charters {
	key := [2]int{n, replaced}
	if c, ok := chartersBySize.Load(key); ok {
		return c.(*charters)
	}
	m := meshtest.New(n)
	s := &m.Genesis.Schedule
	s.EpochMillis, s.Slots, s.GraceMillis = epochLength.Milliseconds(), slots, grace.Milliseconds()

	changed, secrets := *m.Genesis.Charter, m.Auditors
	changed.Roster = slices.Clone(changed.Roster[replaced:])
	for id := n; id < n+replaced; id++ {
		newcomer, secret := meshtest.Auditor(mesh.AuditorID(id))
		changed.Roster, secrets = append(changed.Roster, newcomer), append(secrets, secret)
	}
	c := &charters{
		genesis:    m.Genesis,
		meshID:     m.Genesis.ID(),
		secrets:    secrets,
		archiveKey: m.Archive,
		change:     mesh.CatalogRef{Seq: 1, Root: changed.Hash()},
		changed:    &changed,
	}
	chartersBySize.Store(key, c)
	return c
}

// cutoff returns the true time of an epoch's cutoff.
func cutoff(e mesh.Epoch) time.Duration { return time.Duration(e)*epochLength + grace }
