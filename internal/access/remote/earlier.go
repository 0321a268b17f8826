package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// ErrUntied means that a verdict may be true, but that retired auditors could have signed it.
var ErrUntied = errors.New("is signed by auditors that have been replaced or outnumbered, and cannot be tied to a later one")

// HeadBefore returns the verdict of an epoch before a known one, whose roster is given.
//
// Retired auditors can still sign from the genesis on. So a certificate is enough only if more
// than f of that roster are among its signers. Any other verdict must be on the chain of roots
// that ends in such a one, which costs a head for each epoch in between, once for a Pool.
func (p *Pool) HeadBefore(ctx context.Context, known *verdict.Header, roster mesh.Roster, e mesh.Epoch) (*Found, error) {
	found, err := p.head(ctx, p.Origin(), e, func(h *verdict.Head) error {
		if e >= known.Terms.CharterSince && h.Terms.Charter != known.Terms.Charter {
			return errors.New("its verdict is signed under a charter that had been replaced by then")
		}
		return nil
	})
	if err != nil || found.vouchedBy(roster) {
		return found, err
	}
	root, tied := p.roots.Load(e)
	if !tied {
		if root, err = p.rootBefore(ctx, p.anchor(ctx, known, roster, e), e); err != nil {
			// The cause is left out of the chain: it is another verdict that may be Absent.
			untied := fmt.Errorf("verdict %d %w: %s", e, ErrUntied, err.Error())
			return nil, errors.Join(ctx.Err(), &Unserved{Causes: []error{untied}})
		}
	}
	if found.Head.Certificate.Root == root {
		return found, nil
	}
	return p.HeadWithRoot(ctx, e, root.(mesh.Hash))
}

// HeadWithRoot returns the verdict of an epoch whose root a later verdict has fixed.
func (p *Pool) HeadWithRoot(ctx context.Context, e mesh.Epoch, root mesh.Hash) (*Found, error) {
	return p.head(ctx, p.Origin(), e, func(h *verdict.Head) error { return checkRoot(&h.Header, root) })
}

// Kept gives the certified heads in a folder of verdicts.
type Kept func(mesh.Epoch) (*verdict.Head, error)

// HeadBelow returns the verdict of an epoch for a folder whose newest is trusted.
// It takes none that a later one rules out, such as retired auditors could sign.
func (p *Pool) HeadBelow(ctx context.Context, trusted *verdict.Head, kept Kept, e mesh.Epoch) (*Found, error) {
	if e == trusted.Epoch {
		return p.HeadWithRoot(ctx, e, trusted.Certificate.Root)
	}
	if next, err := kept(e + 1); err == nil {
		return p.HeadWithRoot(ctx, e, next.Prev)
	}
	if same, err := kept(e); err == nil {
		return p.HeadWithRoot(ctx, e, same.Certificate.Root)
	}
	charter, err := p.Charter(ctx, trusted.Terms.Charter)
	if err != nil {
		return nil, err
	}
	return p.HeadBefore(ctx, &trusted.Header, charter.Roster, e)
}

// HandoverTo returns the last verdict before the charter of a trusted one took force. Handovers
// outlive the verdicts that could tie them, so without the next one it need only announce that charter.
func (p *Pool) HandoverTo(ctx context.Context, trusted *verdict.Header, kept Kept) (*Found, error) {
	e := trusted.Terms.CharterSince - 1
	if next, err := kept(e + 1); err == nil {
		return p.HeadWithRoot(ctx, e, next.Prev)
	}
	return p.head(ctx, p.Origin(), e, func(h *verdict.Head) error {
		if h.Next.Charter != trusted.Terms.Charter {
			return errors.New("its verdict does not hand over to the charter that followed")
		}
		return nil
	})
}

func checkRoot(h *verdict.Header, root mesh.Hash) error {
	if h.Root() != root {
		return errors.New("its verdict is not the one that later verdicts build on")
	}
	return nil
}

// vouchedBy reports whether the head's signers include more of a trusted roster than may lie.
// The others must prove their keys, or a forged charter could have one that cancels the roster's.
func (f *Found) vouchedBy(roster mesh.Roster) bool {
	trusted := map[keys.BLSKey]bool{}
	for _, a := range roster {
		trusted[a.Keys.BLS] = true
	}
	var others []keys.Public
	for _, seat := range f.Head.Certificate.Seats() {
		if signer := f.Charter().Roster[seat].Keys; trusted[signer.BLS] {
			delete(trusted, signer.BLS)
		} else {
			others = append(others, signer)
		}
	}
	return len(roster)-len(trusted) > roster.Faulty() && !slices.ContainsFunc(others, func(k keys.Public) bool { return k.Check() != nil })
}

// anchor goes back from a known verdict, a charter at a time, to the earliest after e that the roster vouches for.
func (p *Pool) anchor(ctx context.Context, known *verdict.Header, roster mesh.Roster, e mesh.Epoch) *verdict.Header {
	for known.Epoch > e+1 {
		at := min(max(known.Terms.CharterSince, e+1), known.Epoch-1)
		found, err := p.Head(ctx, p.Origin(), at)
		if handover := known.Terms.CharterSince - 1; err != nil && e < handover && handover < at { // its head is kept for good
			found, err = p.Head(ctx, p.Origin(), handover)
		}
		if err != nil || !found.vouchedBy(roster) {
			break
		}
		known = &found.Head.Header
	}
	return known
}

// rootBefore follows the chain of roots from a trusted verdict back to epoch e, and remembers them.
func (p *Pool) rootBefore(ctx context.Context, trusted *verdict.Header, e mesh.Epoch) (mesh.Hash, error) {
	root := trusted.Prev
	for at := trusted.Epoch - 1; ; at-- {
		if p.roots.Store(at, root); at == e {
			return root, nil
		}
		if prev, ok := p.roots.Load(at - 1); ok {
			root = prev.(mesh.Hash)
			continue
		}
		chain, err := p.Chain(ctx, at, root)
		if err != nil {
			return mesh.Hash{}, fmt.Errorf("verdict %d: %w", at, err)
		}
		for _, h := range chain {
			p.roots.Store(h.Epoch-1, h.Prev)
		}
		root = chain[0].Prev
	}
}

// Chain returns the header of an epoch whose root is known, and any before it that come with it, newest first.
// They come from a server's list of expired headers if no server has the verdict any more.
func (p *Pool) Chain(ctx context.Context, e mesh.Epoch, root mesh.Hash) ([]*verdict.Header, error) {
	head, unserved := Race(ctx, p, Small, func(ctx context.Context, s Server) (*verdict.Head, error) {
		offered, err := s.offer(ctx, layout.Head(e), p.Origin(), patience)
		if err != nil {
			return nil, err
		}
		return offered.Head, checkRoot(&offered.Head.Header, root)
	})
	if unserved == nil {
		return []*verdict.Header{&head.Header}, nil
	}
	chain, err := Race(ctx, p, Large, func(ctx context.Context, s Server) ([]*verdict.Header, error) {
		list, err := s.Stream(ctx, layout.Expired)
		if err != nil {
			return nil, err
		}
		defer list.Close()
		epochs := int64(max(p.Due(), e)-p.Origin().Epoch) + 1
		chain, err := verdict.ChainIn(io.LimitReader(list, epochs*expiredBytes), root)
		if len(chain) == 0 {
			return nil, cmp.Or(err, fs.ErrNotExist)
		}
		return chain, nil
	})
	if err != nil && !Absent(unserved) { // a server that failed may have the verdict
		return nil, unserved
	}
	return chain, err
}

// expiredBytes is how much of a list of expired headers is read for each epoch of the mesh's age. A line has about 1.3 kB.
const expiredBytes = 4 << 10
