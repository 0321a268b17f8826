package deliver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// finalityFile holds the latest epoch that the archive knows to be final. No word goes against it.
const finalityFile = "last-verdict.json"

// finality is what the archive has verified of how far the mesh has come.
type finality struct {
	archive *archive.Archive
	head    *verdict.Head        // the latest that was followed from the genesis, or nil
	later   *verdict.Certificate // one after head, by a roster that may be in office, or nil
	seen    mesh.Epoch           // the latest verdict that the service has verified
	shown   *verdict.Certificate // the latest that a command has verified, or nil
	changed bool                 // since it was loaded
}

type storedFinality struct {
	Mesh  mesh.Hash  `json:"genesis"`
	Seen  mesh.Epoch `json:"seen_epoch,omitzero"`
	Head  []byte     `json:"head,omitempty"`
	Later []byte     `json:"later_certificate,omitempty"`
	Shown []byte     `json:"seen_certificate,omitempty"`
}

// NoteCertificate is NoteVerdict with the proof, which no honest auditor may have.
func NoteCertificate(a *archive.Archive, c *verdict.Certificate) error {
	f, _ := loadFinality(a) // one that cannot be read is replaced
	if f.see(c.Epoch); f.shown == nil || c.Epoch > f.shown.Epoch {
		f.shown, f.changed = c, true
	}
	return f.save()
}

// NoteVerdict stores that the caller has verified the verdict of epoch e.
func NoteVerdict(a *archive.Archive, e mesh.Epoch) error {
	f, _ := loadFinality(a) // one that cannot be read is replaced
	f.see(e)
	return f.save()
}

// loadFinality returns one that knows nothing if there is an error.
func loadFinality(a *archive.Archive) (*finality, error) {
	var stored storedFinality
	_, err := a.ReadNote(finalityFile, &stored)
	if err != nil || stored.Mesh != a.Genesis.ID() {
		return &finality{archive: a}, err
	}
	f := &finality{archive: a, seen: stored.Seen}
	if stored.Head != nil {
		f.head, err = verdict.DecodeHead(stored.Head)
	}
	read := func(data []byte) *verdict.Certificate {
		if data == nil {
			return nil
		}
		r := wire.NewReader("certificate", data)
		c := verdict.ReadCertificate(r)
		err = errors.Join(err, r.Close())
		return &c
	}
	f.later, f.shown = read(stored.Later), read(stored.Shown)
	if err != nil {
		return &finality{archive: a}, fmt.Errorf("%s: %w", a.Path(finalityFile), err)
	}
	return f, nil
}

func (f *finality) save() error {
	if !f.changed {
		return nil
	}
	stored := storedFinality{Mesh: f.archive.Genesis.ID(), Seen: f.seen, Later: encodeCertificate(f.later), Shown: encodeCertificate(f.shown)}
	if f.head != nil {
		stored.Head = f.head.Encode()
	}
	return f.archive.WriteNote(finalityFile, stored)
}

func encodeCertificate(c *verdict.Certificate) []byte {
	var w wire.Writer
	if c != nil {
		c.Write(&w)
	}
	return w.Buf
}

// certificate returns that of the latest epoch that is known to be final, or nil.
func (f *finality) certificate() *verdict.Certificate {
	for _, c := range []*verdict.Certificate{f.later, f.shown} {
		if c != nil && c.Epoch == f.epoch() {
			return c
		}
	}
	if f.head != nil && f.head.Epoch == f.epoch() {
		return &f.head.Certificate
	}
	return nil
}

func (f *finality) see(e mesh.Epoch) {
	if e > f.seen {
		f.seen, f.changed = e, true
	}
}

// header returns that of head, or else the origin's.
func (f *finality) header() *verdict.Header {
	if f.head == nil {
		return &verdict.Origin(f.archive.Genesis).Header
	}
	return &f.head.Header
}

// epoch returns the latest that is known to be final, or else the one before the first.
func (f *finality) epoch() mesh.Epoch {
	if f.later != nil {
		return max(f.seen, f.header().Epoch, f.later.Epoch)
	}
	return max(f.seen, f.header().Epoch)
}

// rosters returns those that can have signed after head: the ones that it names, and all later ones. The newest is first.
func (f *finality) rosters() ([]mesh.Roster, error) {
	return rostersSince(f.archive, f.header().Next.Catalog.Seq)
}

// checkKnowsRosters returns ErrStale if the folder may lack the roster that can have signed the verdict after the latest known one.
// The head has fixed those of its next two epochs, so only the changes that it has adopted matter, unless still later verdicts are known.
func (f *finality) checkKnowsRosters(ctx context.Context) error {
	if err := CheckAdopted(f.archive, f.header().After.Catalog); err != nil || f.epoch() <= f.header().Epoch+1 {
		return err
	}
	_, err := CheckCurrent(ctx, f.archive, false)
	return err
}

// learn takes in what some servers prove: their latest heads, and the certificates that auditors send with those.
// Servers that fail prove nothing, which is no error.
func (f *finality) learn(ctx context.Context, servers []string) error {
	var mu sync.Mutex
	offered := map[string]*verdict.Certificate{}
	if f.later != nil {
		offered[finalityFile] = f.later // a later head may show that its signers had retired
	}
	pool := poolOf(f.archive.Genesis, servers, func(source string, c *verdict.Certificate) {
		mu.Lock()
		defer mu.Unlock()
		offered[source] = c
	})
	// Only a search that finds nothing has waited for every server. A mesh that is running always has more.
	due := pool.Due()
	for again := true; again; {
		found, err := pool.Latest(ctx, f.header(), pool.Servers()...)
		if errors.Is(err, remote.ErrTwoHistories) {
			return err
		} else if err == nil {
			f.head, f.changed = found.Head, true
		}
		again = err == nil && found.Head.Epoch < due
	}
	mu.Lock()
	defer mu.Unlock()
	return f.chooseLater(slices.Collect(maps.Values(offered)))
}

// chooseLater keeps the latest of some certificates that a roster in office has signed.
func (f *finality) chooseLater(offered []*verdict.Certificate) error {
	rosters, err := f.rosters()
	if err != nil || len(offered) == 0 {
		return err
	}
	var panels []*verdict.Panel
	for _, roster := range rosters {
		panels = append(panels, verdict.NewPanel(f.archive.Genesis.ID(), roster))
	}
	f.later, f.changed = nil, true
	slices.SortFunc(offered, func(a, b *verdict.Certificate) int { return cmp.Compare(b.Epoch, a.Epoch) })
	for _, c := range offered {
		if c.Epoch > f.header().Epoch && slices.ContainsFunc(panels, func(p *verdict.Panel) bool { return p.Verify(c) == nil }) {
			f.later = c
			break
		}
	}
	return nil
}

// learnFromMirror is learn for a server that a person has named, which must show some verdict.
func (f *finality) learnFromMirror(ctx context.Context, url string) error {
	pool := poolOf(f.archive.Genesis, []string{url}, func(string, *verdict.Certificate) {})
	found, err := pool.Latest(ctx, pool.Origin(), pool.Servers()...)
	if err != nil {
		return fmt.Errorf("%s shows no verdict, so it may have a later one; try again, or leave it out: %w", url, err)
	}
	if found.Head.Epoch > f.header().Epoch {
		f.head, f.changed = found.Head, true
	}
	return nil
}

func poolOf(g *mesh.Genesis, servers []string, hear func(string, *verdict.Certificate)) *remote.Pool {
	return remote.New(g, remote.Options{Servers: servers, Only: true, HTTP: remote.ReadingLater(remote.CatchingUp(AuditorClient), hear)})
}
