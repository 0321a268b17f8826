// Package meshtest makes repeatable keys and meshes for tests and simulations.
package meshtest

import (
	"fmt"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// Mesh is a test genesis with all its secrets. Auditor i has ID i and seat i.
type Mesh struct {
	Genesis  *mesh.Genesis
	Archive  *keys.Secret
	Auditors []*keys.Secret
}

var secrets sync.Map

// Key returns the same secret for the same name.
func Key(name string) *keys.Secret {
	s, ok := secrets.Load(name)
	if !ok {
		s, _ = secrets.LoadOrStore(name, keys.FromSeed(mesh.Sum("test key", []byte(name))))
	}
	return s.(*keys.Secret)
}

// Auditor returns the roster entry and secret of test auditor id. Its
// addresses are under .invalid, so they lead nowhere.
func Auditor(id mesh.AuditorID) (mesh.Auditor, *keys.Secret) {
	name := fmt.Sprintf("auditor-%d", id)
	s := Key(name)
	return mesh.Auditor{ID: id, Name: name, Peer: name + ".invalid:7400", URL: "http://" + name + ".invalid:7401", Keys: s.Public()}, s
}

// New returns a mesh of n auditors with default parameters and hourly epochs.
// Callers may edit the genesis before taking its ID.
func New(n int) *Mesh {
	m := &Mesh{Archive: Key("archive")}
	charter := &mesh.Charter{Archive: m.Archive.Public().Sign, Params: mesh.DefaultParams()}
	for id := range mesh.AuditorID(n) {
		a, s := Auditor(id)
		charter.Roster = append(charter.Roster, a)
		m.Auditors = append(m.Auditors, s)
	}
	m.Genesis = &mesh.Genesis{
		Version:  mesh.GenesisVersion,
		Name:     "test",
		Test:     true,
		Schedule: mesh.NewSchedule(time.Unix(1_800_000_000, 0), time.Hour),
		Charter:  charter,
	}
	m.Genesis.Schedule.GraceMillis = 8000 // the published vectors have this genesis
	return m
}
