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
