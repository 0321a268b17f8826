package packer

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// notesDir has a note for each stripe that this folder has begun to upload, until a verdict has adopted the change that lists it.
const notesDir = "stripes-begun"

// A note says where a stripe's shards were sent. It is saved before the first of them is.
// Nothing in it is trusted: each holder is asked again, and each byte is checked.
type note struct {
	Stripe  stripe.Stripe  `json:"stripe"`
	Entries []stripe.Entry `json:"entries"`
	// Holders has a provider for each shard.
	Holders []mesh.ProviderID `json:"holders"`
	// Repacks means that the items had other stripes already.
	Repacks bool      `json:"repacks,omitempty"`
	Saved   time.Time `json:"saved"`
	// SeenIn is a change that listed the stripe, or zero. Another folder's change may yet take its place.
	SeenIn mesh.CatalogRef `json:"seen_in,omitzero"`
}

func noteName(id stripe.ID) string { return filepath.Join(notesDir, id.String()+".json") }

// save uses only the archive's folder and clock, so any goroutine may call it.
func (n *note) save(a *archive.Archive) error {
	if err := durable.MkdirAll(a.Path(notesDir)); err != nil {
		return err
	}
	n.Saved = a.Now()
	return a.WriteNote(noteName(n.Stripe.ID()), n)
}

func (n *note) remove(a *archive.Archive) error {
	return archive.IgnoreAbsent(os.Remove(a.Path(noteName(n.Stripe.ID()))))
}

// eachNote visits the notes. It warns of one that is damaged, and leaves that where it is.
func eachNote(a *archive.Archive, visit func(*note) error) error {
	files, err := os.ReadDir(a.Path(notesDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".json" {
			continue
		}
		n, name := new(note), filepath.Join(notesDir, file.Name())
		switch found, unread := a.ReadNote(name, n); {
		case !found && unread == nil: // another command has removed it
		case !found || !n.isSound() || noteName(n.Stripe.ID()) != name:
			a.Warn(a.Path(name) + " is damaged, so the shards that it names may be uploaded again; delete it once 'archive place' has succeeded")
		default:
			if err := visit(n); err != nil {
				return err
			}
		}
	}
	return err
}

func (n *note) isSound() bool {
	code := n.Stripe.Code
	return code.Check() == nil && len(n.Stripe.Shards) == code.N && len(n.Holders) == code.N && len(n.Entries) > 0
}

// isListed reports whether a version lists the note's stripe.
func (n *note) isListed(v *catalog.Version) (bool, error) {
	_, listed, err := stripe.Get(v, n.Stripe.ID())
	return listed, err
}

// stands reports whether the folder's chain has the change that listed the stripe. A later one may have retired it.
func (n *note) stands(a *archive.Archive) bool {
	return n.SeenIn.Seq > 0 && a.Store.Expect(n.SeenIn) == nil
}

// readable returns the stripe with the holders of its shards from one index on.
func (n *note) readable(v *catalog.Version, from int) shards.Stripe {
	s, providers := shards.Stripe{Stripe: n.Stripe}, v.Providers()
	for i := from; i < len(n.Holders); i++ {
		if id := n.Holders[i]; int(id) < len(providers) {
			p := &providers[id]
			s.Holders = append(s.Holders, shards.Holder{Holder: download.Holder{Source: fetch.Source{URL: p.URL, Key: p.Key}, Name: p.Name}, Provider: id, Shard: i})
		}
	}
	return s
}

// unlisted has the notes of the stripes that the catalog lacks.
type unlisted struct {
	notes map[stripe.ID]*note
	parts map[mesh.ItemID][]part
}

// A part is where some of an item lies in an unlisted stripe.
type part struct {
	*note
	stripe.Entry
}

func readUnlisted(a *archive.Archive) (unlisted, error) {
	u := unlisted{map[stripe.ID]*note{}, map[mesh.ItemID][]part{}}
	return u, eachNote(a, func(n *note) error {
		if listed, err := n.isListed(a.Version); listed || n.stands(a) || err != nil {
			return err
		}
		u.notes[n.Stripe.ID()] = n
		for _, e := range n.Entries {
			u.parts[e.Item] = append(u.parts[e.Item], part{n, e})
		}
		return nil
	})
}

// NeverListedWith returns the shards of the stripes that this folder has begun with any of some items, and that
// no change has listed. One that was listed and set aside is left out, since it may be all that is left of its other items.
func NeverListedWith(a *archive.Archive, items []mesh.ItemID) (found []mesh.ItemID, _ error) {
	u, err := readUnlisted(a)
	for _, id := range items {
		for _, p := range u.parts[id] {
			if p.SeenIn.Seq == 0 {
				found = append(found, p.Stripe.Shards...)
			}
		}
	}
	return found, err
}

// ways returns each series of parts that makes up an item's whole stored form. After
// another folder's change has won, those can be all that is left of the item.
func (u unlisted) ways(id mesh.ItemID, size uint64) (all [][]part) {
	parts := u.parts[id]
	for _, first := range parts {
		way := []part{first}
		for end := first.Length; first.From == 0; end += way[len(way)-1].Length {
			next := slices.IndexFunc(parts, func(p part) bool { return p.From == end && p.Length > 0 })
			if end == stripe.StoredSize(size) {
				all = append(all, way)
			}
			if next < 0 {
				break
			}
			way = append(way, parts[next])
		}
	}
	return all
}
