package catalog_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func small(tb testing.TB) (*catalogtest.Mesh, []catalog.Item) {
	items := catalogtest.Items(100, 3, 2)
	return catalogtest.New(tb, 5, catalogtest.Providers(4), items), items
}

func editCharter(v *catalog.Version, edit func(*mesh.Charter)) catalog.Draft {
	charter := *v.Charter()
	charter.Roster = slices.Clone(charter.Roster)
	edit(&charter)
	return catalog.Draft{Charter: &charter}
}

// follower returns a bound store that has imported the first count changes.
func follower(tb testing.TB, m *catalogtest.Mesh, count uint64) (s *catalog.Store, dir string) {
	dir = tb.TempDir()
	s = must(catalog.Open(dir))
	check(tb, s.Bind(m.Genesis))
	for seq := range count {
		must(s.Import(bytes.NewReader(changeBytes(m.Store, seq+1))))
	}
	return s, dir
}

func TestAChangeThatCannotBeProcessedIsRefusedWithTheReason(t *testing.T) {
	m, items := small(t)
	m.Genesis.Test = false
	retired := catalogtest.Providers(4)[3]
	retired.Retired = true
	d := editCharter(m.Version, func(c *mesh.Charter) { c.Roster = c.Roster[:4] })
	d.Providers = []catalog.Provider{retired}
	v := m.Change(t, d)

	item := func(size uint64, holders ...catalog.Holder) catalog.Draft {
		return catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: items[0].ID, Size: size, Holders: holders})}
	}
	provider := func(edit func(*catalog.Provider)) catalog.Draft {
		p := v.Providers()[0]
		edit(&p)
		return catalog.Draft{Providers: []catalog.Provider{p}}
	}
	size := items[0].Size
	returning, _ := meshtest.Auditor(4)
	rogue, _ := meshtest.Auditor(5)
	rogue.Keys.Possession = returning.Keys.Possession
	for reason, d := range map[string]catalog.Draft{
		"no provider 4":          item(size, catalog.Holder{Provider: 4}),
		"is retired":             item(size, catalog.Holder{Provider: 3}),
		"provider 1 is repeated": item(size, catalog.Holder{Provider: 1}, catalog.Holder{Provider: 1}),
		"drop it first":          item(size + 1),
		"hash of no bytes":       item(0),
		"over the limit":         item(catalog.MaxItemSize + 1),
		"cannot be extended":     item(size, catalog.Holder{Provider: 0, Due: 1}),
		"ends in epoch 24":       item(size, catalog.Holder{Provider: 2, Due: 25}),
		"out of order":           {Items: slices.Values([]catalog.Item{items[1], items[0]})},
		"is repeated or":         {Items: catalog.Sorted(items[0]), Drop: []mesh.ItemID{items[0].ID}},
		"not in the catalog":     {Drop: []mesh.ItemID{{1}}},
		"next free ID is 4":      provider(func(p *catalog.Provider) { p.ID = 5 }),
		"both named":             provider(func(p *catalog.Provider) { p.ID = 4 }),
		"http or https":          provider(func(p *catalog.Provider) { p.URL = "file:///etc" }),
		"with a key can run":     provider(func(p *catalog.Provider) { p.RunsJobs = true }),
		"while it holds items":   provider(func(p *catalog.Provider) { p.Retired = true }),
		"roster has 3":           editCharter(v, func(c *mesh.Charter) { c.Roster = c.Roster[:3] }),
		"distant providers":      editCharter(v, func(c *mesh.Charter) { c.Params.AnswerMillis = 100 }),
		"grace before cutoff":    editCharter(v, func(c *mesh.Charter) { c.Params.AnswerMillis = 9000 }),
		"ID 4 is not free":       editCharter(v, func(c *mesh.Charter) { c.Roster = append(c.Roster, returning) }),
		`auditor "auditor-5"`:    editCharter(v, func(c *mesh.Charter) { c.Roster = append(c.Roster, rogue) }),
	} {
		if _, err := m.Store.Commit(m.Archive, d); !errors.Is(err, catalog.ErrRefused) || !strings.Contains(err.Error(), reason) {
			t.Errorf("want a refusal with %q, got %v", reason, err)
		}
	}
	if got := must(catalog.Open(m.Dir)).Head(); got != v.Ref() {
		t.Errorf("refused changes moved the head to %v", got)
	}
}

func TestAnAuditorRefusesACharterThatVoidsAPromiseOfItsMesh(t *testing.T) {
	m, _ := small(t)
	m.Change(t, editCharter(m.Version, func(c *mesh.Charter) { c.Params.AnswerMillis = 100 }))
	m.Genesis.Test = false
	s, _ := follower(t, m, 1)
	if _, err := s.Import(bytes.NewReader(changeBytes(m.Store, 2))); !errors.Is(err, catalog.ErrRefused) {
		t.Fatal(err)
	}
}

func TestNoAlteredChangeIsImported(t *testing.T) {
	m, items := small(t)
	m.Change(t, catalog.Draft{Drop: []mesh.ItemID{items[0].ID}})
	s, _ := follower(t, m, 1)
	good := changeBytes(m.Store, 2)
	bad := [][]byte{append(slices.Clone(good), 0)}
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 4
		bad = append(bad, flipped, good[:i])
	}
	for i, change := range bad {
		if _, err := s.Import(bytes.NewReader(change)); !errors.Is(err, catalog.ErrRefused) {
			t.Fatalf("alteration %d: %v", i, err)
		}
	}
	for range 2 {
		if got := must(s.Import(bytes.NewReader(good))); got != m.Version.Ref() || s.Head() != got {
			t.Fatalf("imported %v, want %v", got, m.Version.Ref())
		}
	}
}

func TestOnlyTheCurrentArchiveKeyExtendsTheChain(t *testing.T) {
	m, items := small(t)
	next := meshtest.Key("next")
	m.Change(t, editCharter(m.Version, func(c *mesh.Charter) { c.Archive = next.Public().Sign }))
	drop := catalog.Draft{Drop: []mesh.ItemID{items[0].ID}}
	if _, err := m.Store.Commit(m.Archive, drop); !errors.Is(err, catalog.ErrRefused) {
		t.Errorf("the old key: %v", err)
	}
	want := must(m.Store.Commit(next, drop)).Ref()
	if s, _ := follower(t, m, 3); s.Head() != want {
		t.Errorf("head %v, want %v", s.Head(), want)
	}
}

func TestGapsAndRivalChainsAreToldApart(t *testing.T) {
	m, items := small(t)
	rival, _ := small(t)
	for i := range 2 {
		m.Change(t, catalog.Draft{Drop: []mesh.ItemID{items[i].ID}})
		rival.Change(t, catalog.Draft{Drop: []mesh.ItemID{items[9+i].ID}})
	}
	for _, c := range []struct {
		held, seq uint64
		from      *catalogtest.Mesh
		want      error
	}{{1, 3, m, catalog.ErrGap}, {2, 2, rival, catalog.ErrConflict}, {2, 3, rival, catalog.ErrConflict}} {
		s, _ := follower(t, m, c.held)
		if _, err := s.Import(bytes.NewReader(changeBytes(c.from.Store, c.seq))); !errors.Is(err, c.want) {
			t.Errorf("change %d after %d: %v, want %v", c.seq, c.held, err, c.want)
		}
	}
}

func TestAStrangerCannotPlantAChainInANewStore(t *testing.T) {
	m, items := small(t)
	m.Change(t, catalog.Draft{Drop: []mesh.ItemID{items[0].ID}})
	m.Genesis.Catalog = m.Version.Ref()
	forged := meshtest.New(4)
	forged.Archive = meshtest.Key("stranger")
	forged.Genesis.Charter.Archive = forged.Archive.Public().Sign
	stranger := catalogtest.Found(t, forged, nil, nil)

	s, _ := follower(t, m, 0)
	if _, err := s.Import(bytes.NewReader(changeBytes(stranger.Store, 1))); !errors.Is(err, catalog.ErrRefused) {
		t.Errorf("Import: %v", err)
	}
	fetch := func(sources ...*catalogtest.Mesh) error {
		return s.Fetch(t.Context(), catalog.Goal{Ref: m.Genesis.Catalog}, func(_ context.Context, seq uint64) (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewReader(changeBytes(sources[seq-1].Store, seq))), nil
		})
	}
	if err := fetch(stranger, m); !errors.Is(err, catalog.ErrConflict) || s.Head().Seq != 0 {
		t.Errorf("Fetch from a liar: %v, head %v", err, s.Head())
	}
	if err := fetch(m, m); err != nil || s.Head() != m.Genesis.Catalog {
		t.Errorf("Fetch: %v, head %v", err, s.Head())
	}
	if err := stranger.Store.Bind(&mesh.Genesis{Catalog: must(m.Store.Header(1)).Ref()}); !errors.Is(err, catalog.ErrConflict) {
		t.Errorf("Bind to another mesh: %v", err)
	}
}

func TestARetiredKeyCannotPlantAChainInANewStore(t *testing.T) {
	m, _ := small(t)
	thief, items := small(t)
	thief.Change(t, catalog.Draft{Drop: []mesh.ItemID{items[0].ID}})
	m.Change(t, catalog.Draft{})
	m.Change(t, editCharter(m.Version, func(c *mesh.Charter) { c.Archive = meshtest.Key("next").Public().Sign }))
	m.Genesis.Catalog, m.Genesis.Charter = m.Version.Ref(), m.Version.Charter()

	s, _ := follower(t, m, 0)
	header := func(seq uint64) []byte { return changeBytes(m.Store, seq)[:catalog.HeaderSize] }
	for i, step := range []struct {
		change []byte
		want   error
	}{
		{changeBytes(m.Store, 1), catalog.ErrRefused},
		{header(3), catalog.ErrGap},
		{header(2), catalog.ErrGap},
		{changeBytes(m.Store, 1), nil},
		{changeBytes(thief.Store, 2), catalog.ErrRefused},
		{changeBytes(m.Store, 2), nil},
		{changeBytes(m.Store, 3), nil},
	} {
		if _, err := s.Import(bytes.NewReader(step.change)); !errors.Is(err, step.want) {
			t.Fatalf("step %d: %v, want %v", i, err, step.want)
		}
	}
}

func TestAChangeMayTakeForceBeforeTheOneAheadOfIt(t *testing.T) {
	m, items := small(t)
	m.Change(t, catalog.Draft{NotBefore: 9})
	m.Change(t, catalog.Draft{NotBefore: 3, Drop: []mesh.ItemID{items[0].ID}})
	if s, _ := follower(t, m, 3); must(s.Latest()).NotBefore() != 3 {
		t.Errorf("not before %d, want 3", must(s.Latest()).NotBefore())
	}
}

func TestAWellSignedHeaderMustStillBeRight(t *testing.T) {
	m, items := small(t)
	m.Change(t, catalog.Draft{NotBefore: 5})
	m.Change(t, catalog.Draft{Drop: []mesh.ItemID{items[0].ID}})
	s, _ := follower(t, m, 2)
	body := changeBytes(m.Store, 3)[catalog.HeaderSize:]
	for reason, edit := range map[string]func(*catalog.Header){
		"does not lead to": func(h *catalog.Header) { h.Items[0]++ },
		"out of range":     func(h *catalog.Header) { h.NotBefore = 1 << 60 },
		"over the limit":   func(h *catalog.Header) { h.CharterBytes, h.ProviderBytes = 1<<63, 1<<63 },
		"numbered from 1":  func(h *catalog.Header) { h.Seq = 0 },
	} {
		h := must(m.Store.Header(3))
		edit(h)
		if _, err := s.Import(bytes.NewReader(catalog.Resign(*h, body, m.Archive))); !errors.Is(err, catalog.ErrRefused) || !strings.Contains(err.Error(), reason) {
			t.Errorf("want a refusal with %q, got %v", reason, err)
		}
	}
	stolen := catalog.Resign(*must(m.Store.Header(3)), body, meshtest.Key("stranger"))
	if _, err := s.Import(bytes.NewReader(stolen)); !errors.Is(err, catalog.ErrRefused) {
		t.Errorf("signed by a stranger: %v", err)
	}
}

func FuzzChangeBody(f *testing.F) {
	m, _ := small(f)
	h, body := must(m.Store.Header(1)), changeBytes(m.Store, 1)[catalog.HeaderSize:]
	f.Add(body[:h.CharterBytes], body[h.CharterBytes:][:h.ProviderBytes], body[h.CharterBytes+h.ProviderBytes:])
	f.Add([]byte{}, []byte{}, append(bytes.Repeat([]byte{7}, 32), 4, 9, 1, 2, 3))
	f.Add([]byte{}, append(bytes.Repeat([]byte{250}, 32), 2, 9, 1), []byte{}) // a typed record
	f.Fuzz(func(t *testing.T, charter, providers, items []byte) {
		if err := m.Store.ApplyBody(charter, providers, items); err != nil && !errors.Is(err, catalog.ErrRefused) {
			t.Errorf("neither applied nor refused: %v", err)
		}
	})
}

func FuzzReadHeader(f *testing.F) {
	m, _ := small(f)
	f.Add(changeBytes(m.Store, 1)[:catalog.HeaderSize])
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := catalog.ReadHeader(bytes.NewReader(data)); err == nil && h.Signer == m.Archive.Public().Sign && h.Ref() != m.Version.Ref() {
			t.Errorf("forged %v", h.Ref())
		}
	})
}

func FuzzReadEditsPassesOnlyTheSignedBody(f *testing.F) {
	m, _ := small(f)
	h, signed := must(m.Store.Header(1)), changeBytes(m.Store, 1)[catalog.HeaderSize:]
	f.Add(signed)
	f.Fuzz(func(t *testing.T, body []byte) {
		_, err := catalog.ReadEdits(h, bytes.NewReader(body), func(catalog.Provider) {}, func(mesh.ItemID, bool) {})
		if (err == nil) != bytes.HasPrefix(body, signed) {
			t.Errorf("reading it gave %v", err)
		}
	})
}
