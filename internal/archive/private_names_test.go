package archive_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

func TestOnlyATestMeshListsAPrivateName(t *testing.T) {
	t.Parallel()
	moveTo := func(url string) func(*catalog.Provider) { return func(p *catalog.Provider) { p.URL = url } }
	for _, url := range []string{"http://p0:7500", "http://p.attic.internal", "https://nas.home.arpa"} {
		f := archivetest.NewFixture(t, 0)
		check(t, f.Add(providerAt("nas", url)))
		_, err := founding.Found(f.Archive, founding.Founding{Name: "m"})
		wantError(t, err, "private name")
		check(t, f.EditProvider("nas", moveTo("http://192.168.1.7:7500")))
		must(founding.Found(f.Archive, founding.Founding{Name: "m"}))
		wantError(t, f.Add(providerAt("new", url)), "private name")
		wantError(t, f.Update(providerAt("nas", url)), "private name")
		wantError(t, f.EditProvider("nas", moveTo(url)), "private name")

		f = archivetest.NewFixture(t, 0)
		check(t, f.Add(providerAt("nas", url)))
		must(founding.Found(f.Archive, founding.Founding{Name: "m", Test: true}))
		check(t, f.Add(providerAt("new", url+"/other")))
	}
}
