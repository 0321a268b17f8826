package reception

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestOnlyAKeyThatMayEnrollFetchesTheRequests(t *testing.T) {
	charter, authority := new(mesh.Charter), mesh.Authority{Root: meshtest.Key("root").Public().Sign}
	rights := map[string]mesh.Rights{"service": mesh.MayEnroll, "depositor": mesh.MayStore}
	for name, may := range rights {
		authority.Working = append(authority.Working, mesh.WorkingKey{Name: name, Key: meshtest.Key(name).Public().Sign, Rights: may})
	}
	charter.SetAuthority(authority)
	r := newRig(t, Directory{})
	r.config.Charter = func() *mesh.Charter { return charter }
	for name, may := range rights {
		_, err := r.from("203.0.113.7").Poll(t.Context(), sign(meshtest.Key(name), Poll{Time: time.Now(), Directory: new(Directory)}))
		if (err == nil) != may.Has(mesh.MayEnroll) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
