package archive_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestAProviderThatOnlyRelaysReachIsListedOnlyFromRules5(t *testing.T) {
	for rules, listed := range map[uint64]bool{4: false, 5: true} {
		f := archivetest.NewFixture(t, 1)
		check(t, f.Begin())
		charter := *f.Version.Charter()
		charter.Params.Rules = rules
		check(t, f.Commit(catalog.Draft{Charter: &charter}))

		keys, relays := meshtest.Key("new").Public(), []string{"a.example:7700", "b.example:7700"}
		move := func(direct string) error {
			return f.EditProvider("p0", func(p *catalog.Provider) {
				p.URL = relayed.Address{Key: p.Key, Direct: direct, Relays: relays}.String()
			})
		}
		check(t, move("home.example:7500"))
		added := f.Add(archive.Record{Role: archive.RoleProvider, Name: "new", Keys: keys, URL: relayed.Address{Key: keys.Sign, Relays: relays}.String()})
		if moved := move(""); (added == nil) != listed || (moved == nil) != listed {
			t.Errorf("under rules %d, adding gave %v, and moving %v", rules, added, moved)
		}
	}
}
