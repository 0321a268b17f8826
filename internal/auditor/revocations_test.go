package auditor

import (
	"encoding/json"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/agree/vouch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/revocation"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

var testRoot = meshtest.Key("root")

// withRoot makes the archive's key a working key, which may sign 1 MiB and 10 providers a day.
func withRoot(g *mesh.Genesis) {
	key := mesh.WorkingKey{
		Name: "archive", Key: g.Charter.Archive, Rights: mesh.AllRights, Kinds: mesh.KindsWhere(func(uint8) bool { return true }),
		DailyBytes: 1 << 20, DailyProviders: 10,
	}
	g.Charter.SetAuthority(mesh.Authority{Root: testRoot.Public().Sign, Working: []mesh.WorkingKey{key}})
}

func (c *cluster) revoke(want int, at mesh.AuditorID, signer *keys.Secret) {
	list := []revocation.Revocation{revocation.Sign(signer, c.Genesis.ID(), c.Archive.Public().Sign)}
	c.expect(want, http.MethodPost, at, revocation.Path, must(json.Marshal(list)))
}

// The thief has won the race: every auditor holds its change, so none has a place for the root's.
func TestARevocationNeedsNoPlaceInTheChainAndVoidsWhatIsNotAdopted(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := running(t, nil, withRoot)
		founded := c.head(0).After.Catalog
		stolen := c.Change(t, catalog.Draft{NotBefore: c.current() + 5}).Ref()
		thiefs := c.change(stolen.Seq)
		for id := range mesh.AuditorID(4) {
			c.submit(id, stolen.Seq)
		}
		c.revoke(http.StatusForbidden, 0, c.Archive)
		c.stop(3)
		c.revoke(http.StatusNoContent, 0, testRoot) // the others hear it from this one
		c.progress(0, 1, 2)
		c.stop(1)
		c.start(1, 3)
		for c.current() < 12 {
			c.progress(0, 1, 2, 3)
		}
		if adopted := c.head(0).After.Catalog; adopted != founded {
			t.Fatalf("change %d is adopted", adopted.Seq)
		}
		for id := range mesh.AuditorID(4) {
			c.expect(http.StatusNotFound, http.MethodGet, id, layout.Change(stolen.Seq), nil)
			c.expect(http.StatusForbidden, http.MethodPost, id, layout.Changes, thiefs)
		}
		must(0, c.Store.GoBack(founded.Seq))
		own := must(c.Store.Commit(testRoot, catalog.Draft{})).Ref()
		c.submit(2, own.Seq)
		c.eventually("the root's change is adopted", func() bool { return c.head(0).After.Catalog == own })
	})
}

// The change is due, and the revocation comes before the cutoff.
func TestNoSealNamesAChangeOfARevokedKey(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := running(t, nil, withRoot)
		c.progress(0, 1, 2, 3)
		stolen := c.Change(t, catalog.Draft{}).Ref()
		for id := range mesh.AuditorID(4) {
			c.submit(id, stolen.Seq)
		}
		c.revoke(http.StatusNoContent, 0, testRoot)
		c.progress(0, 1, 2, 3)
		c.progress(0, 1, 2, 3)
		if c.head(0).After.Catalog == stolen {
			t.Error("it is adopted")
		}
	})
}

func TestAWorkingKeyCanNeitherUseUpTheProvidersNorFillTheDisks(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := running(t, nil, withRoot)
		refused := func(d catalog.Draft, limit string) {
			t.Helper()
			before := c.Store.Head().Seq
			c.Change(t, d)
			start := c.change(before + 1)
			start = start[:min(len(start), 4<<10)] // the auditor reads no more of a large one
			if said := c.expect(http.StatusForbidden, http.MethodPost, 0, layout.Changes, start); !strings.Contains(string(said), limit) {
				t.Errorf("the refusal is %s", said)
			}
			must(0, c.Store.GoBack(before))
		}
		listed := len(c.Version.Providers())
		c.submit(0, c.Change(t, catalog.Draft{Providers: catalogtest.Providers(listed + 6)[listed:]}).Ref().Seq)
		c.progress(0, 1, 2, 3) // what is adopted still counts
		tooMany := catalog.Draft{Providers: catalogtest.Providers(listed + 11)[listed+6:]}
		refused(tooMany, "10 providers")
		var items []catalog.Item
		for i := range 40_000 {
			items = append(items, catalog.Item{ID: mesh.ItemID{0xee, byte(i >> 8), byte(i)}, Size: 1})
		}
		refused(catalog.Draft{Items: catalog.Sorted(items...)}, "bytes")
		for range 15 {
			c.submit(0, c.Change(t, catalog.Draft{}).Ref().Seq)
		}
		refused(catalog.Draft{}, "bytes")
		c.submit(0, must(c.Store.Commit(testRoot, tooMany)).Ref().Seq)
	})
}

func TestOnlyTheRootVouchesForAMarkedFolder(t *testing.T) {
	n := &node{mesh: mesh.Hash{1}}
	m := meshtest.New(4)
	withRoot(m.Genesis)
	n.latest.Store(&held{after: m.Genesis.Charter})
	mayGive := func(signer *keys.Secret, marked bool) bool {
		return n.mayGive(vouch.Sign(signer, n.mesh, vouch.Request{Marked: marked}, m.Genesis.Schedule.Start(1)), m.Genesis.Charter)
	}
	if !mayGive(testRoot, true) || !mayGive(testRoot, false) || !mayGive(m.Archive, false) || mayGive(m.Archive, true) {
		t.Error("the wrong keys may give the word")
	}
	must(n.revoked.add(t.TempDir(), []revocation.Revocation{revocation.Sign(testRoot, n.mesh, m.Archive.Public().Sign)}))
	if mayGive(m.Archive, false) {
		t.Error("a revoked key may give the word")
	}
}

func TestARevocationOutlastsARestart(t *testing.T) {
	dir, key := t.TempDir(), meshtest.Key("stolen").Public().Sign
	must(new(revocations).add(dir, []revocation.Revocation{revocation.Sign(testRoot, mesh.Hash{}, key)}))
	n := &node{cfg: Config{DataDir: dir}}
	if n.loadRevocations(); len(n.revoked.signedBy(roots{testRoot.Public().Sign}, mesh.Hash{})) != 1 {
		t.Errorf("the folder has %v", must(os.ReadDir(dir)))
	}
}

// The root stands in for any other key, whose change may have been confirmed.
func TestARevocationSparesTheChangesThatAnotherKeyHasBuiltOn(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := running(t, nil, withRoot)
		c.progress(0, 1, 2, 3)
		c.Change(t, catalog.Draft{})
		confirmed := must(c.Store.Commit(testRoot, catalog.Draft{})).Ref()
		tail := c.Change(t, catalog.Draft{}).Ref()
		tooLate := must(c.Store.Commit(testRoot, catalog.Draft{})).Ref()
		for id := range mesh.AuditorID(4) {
			for seq := confirmed.Seq - 1; seq <= tail.Seq; seq++ {
				c.submit(id, seq)
			}
		}
		for id := range mesh.AuditorID(4) {
			c.revoke(http.StatusNoContent, id, testRoot)
			c.expect(http.StatusForbidden, http.MethodPost, id, layout.Changes, c.change(tooLate.Seq))
			c.expect(http.StatusOK, http.MethodGet, id, layout.KeptChange(confirmed.Seq), nil)
			c.expect(http.StatusNotFound, http.MethodGet, id, layout.KeptChange(tail.Seq), nil)
		}
		for range 3 {
			c.progress(0, 1, 2, 3)
		}
		if adopted := c.head(0).After.Catalog; adopted != confirmed {
			t.Errorf("change %d is adopted, want %d", adopted.Seq, confirmed.Seq)
		}
		c.expect(http.StatusNotFound, http.MethodGet, 0, layout.Change(tail.Seq), nil)
	})
}

func TestAChangeThatIsNeverAdoptedDoesNotKeepARevokedOneInTheRootsWay(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := running(t, nil, withRoot)
		c.progress(0, 1, 2, 3)
		stolen := c.Change(t, catalog.Draft{}).Ref()
		must(c.Store.Commit(testRoot, catalog.Draft{NotBefore: 9000}))
		for id := range mesh.AuditorID(4) {
			c.submit(id, stolen.Seq)
			c.submit(id, stolen.Seq+1)
		}
		c.revoke(http.StatusNoContent, 0, testRoot)
		for range 6 {
			c.progress(0, 1, 2, 3)
		}
		for id := range mesh.AuditorID(4) {
			c.expect(http.StatusNotFound, http.MethodGet, id, layout.Change(stolen.Seq), nil)
		}
	})
}

// Each auditor takes the old root's revocation while it knows only the genesis, as one with an empty folder does.
func TestARevocationEndsWithItsRoot(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, next := running(t, nil, withRoot), meshtest.Key("next root")
		charter := *c.Genesis.Charter
		authority, _ := charter.Authority()
		authority.Root = next.Public().Sign
		charter.SetAuthority(authority)
		for id := range mesh.AuditorID(4) {
			c.revoke(http.StatusNoContent, id, testRoot)
		}
		replaced := must(c.Store.Commit(testRoot, catalog.Draft{Charter: &charter})).Ref()
		c.submit(0, replaced.Seq)
		c.eventually("the new root is adopted", func() bool { return c.head(0).After.Catalog == replaced })
		c.revoke(http.StatusForbidden, 0, testRoot)
		own := c.Change(t, catalog.Draft{}).Ref()
		c.submit(0, own.Seq)
		c.eventually("the working key's change is adopted", func() bool { return c.head(0).After.Catalog == own })

		key := c.Archive.Public().Sign
		mixed := []revocation.Revocation{revocation.Sign(testRoot, c.Genesis.ID(), key), revocation.Sign(next, c.Genesis.ID(), key)}
		c.expect(http.StatusForbidden, http.MethodPost, 0, revocation.Path, must(json.Marshal(mixed)))
		c.expect(http.StatusForbidden, http.MethodPost, 0, layout.Changes, c.change(c.Change(t, catalog.Draft{}).Ref().Seq))
	})
}
