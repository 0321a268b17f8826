package auditor

import (
	"net/http"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAWorkingKeyConvictsThreeADayAndTheRootMore(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := running(t, nil, withRoot)
		listed := len(c.Version.Providers())
		c.submit(0, c.Change(t, catalog.Draft{Providers: catalogtest.Providers(listed + 4)[listed:]}).Ref().Seq)
		convict := func(ids ...int) (d catalog.Draft) {
			for _, id := range ids {
				p := c.Version.Providers()[id]
				p.SetConviction(catalog.Conviction{Failed: mesh.Keeping, Change: c.Store.Head().Seq + 1})
				d.Providers = append(d.Providers, p)
			}
			return d
		}
		c.submit(0, c.Change(t, convict(0, 1)).Ref().Seq)
		c.progress(0, 1, 2, 3)
		c.submit(0, c.Change(t, convict(2)).Ref().Seq)
		before, fourth := c.Store.Head().Seq, convict(3)
		c.Change(t, fourth)
		if said := c.expect(http.StatusForbidden, http.MethodPost, 0, layout.Changes, c.change(before+1)); !strings.Contains(string(said), "3 convictions") {
			t.Errorf("the refusal is %s", said)
		}
		must(0, c.Store.GoBack(before))
		c.submit(0, must(c.Store.Commit(testRoot, fourth)).Ref().Seq)
	})
}

func TestListingProvidersDoesNotRaiseTheLimitOnConvictions(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := running(t, nil, withRoot, func(g *mesh.Genesis) {
			authority, _ := g.Charter.Authority()
			authority.Working[0].DailyProviders = 1000
			g.Charter.SetAuthority(authority)
		})
		listed := len(c.Version.Providers())
		c.submit(0, c.Change(t, catalog.Draft{Providers: catalogtest.Providers(listed + 500)[listed:]}).Ref().Seq)
		var four catalog.Draft
		for _, p := range c.Version.Providers()[:4] {
			p.SetConviction(catalog.Conviction{Failed: mesh.Keeping, Change: c.Store.Head().Seq + 1})
			four.Providers = append(four.Providers, p)
		}
		c.expect(http.StatusForbidden, http.MethodPost, 0, layout.Changes, c.change(c.Change(t, four).Ref().Seq))
	})
}
