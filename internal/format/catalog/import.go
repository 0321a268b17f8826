package catalog

import (
	"crypto/sha256"
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Import reads one change, checks it and commits it durably. A change that the
// store already holds is accepted again unread. On an error (ErrRefused, ErrGap,
// ErrConflict, or trouble with r or the disk) the store is as it was.
//
// Anyone can sign a first change, and a retired key can sign a rival to an early
// one. So up to the change that its genesis pins, a bound store takes only what
// the genesis's archive key signed, or what the pinned root vouches for. To
// vouch for changes under an earlier key, offer the headers newest first: each
// gives ErrGap, and names the root of the one before.
func (s *Store) Import(r io.Reader) (mesh.CatalogRef, error) {
	h, err := ReadHeader(r)
	if err != nil {
		return mesh.CatalogRef{}, err
	}
	g := s.genesis.Load()
	if g != nil && h.Seq > s.Head().Seq && h.Seq <= g.Catalog.Seq && !s.vouch(h, g) && h.Signer != g.Charter.Archive {
		return mesh.CatalogRef{}, refuse("it is signed by %x, but the archive's key in the genesis is %x", h.Signer, g.Charter.Archive)
	}
	return h.Ref(), s.importBody(h, r)
}

// vouch reports whether h is known to lead to the genesis's root. If so, that
// is from now on known of the change before it too.
func (s *Store) vouch(h *Header, g *mesh.Genesis) bool {
	if _, known := s.vouched.Load(h.Ref()); !known && h.Ref() != g.Catalog {
		return false
	}
	s.vouched.Store(mesh.CatalogRef{Seq: h.Seq - 1, Root: h.Prev}, true)
	return true
}

func (s *Store) importBody(h *Header, body io.Reader) error {
	if prev, err := s.admit(h); prev == nil {
		return err
	}
	st, err := s.stage()
	if err != nil {
		return err
	}
	defer st.discard()
	// The body arrives before the lock is taken, so a slow sender delays nobody.
	if err := spool(st.change, h, body); err != nil {
		return err
	}
	unlock, err := s.lock()
	if err != nil {
		return err
	}
	defer unlock()
	prev, err := s.admit(h)
	if prev == nil {
		return err
	}
	if err := st.buildAs(prev, h); err != nil {
		return err
	}
	return st.commit(h)
}

// buildAs is build for a change that is signed already.
func (st *staging) buildAs(prev *Version, h *Header) error {
	built := *h
	if err := st.build(prev, &built); err != nil {
		return err
	}
	if built != *h {
		return refuse("it does not lead to the catalog and charter that its header names")
	}
	return nil
}

// admit returns the version that h follows. It returns nil and no error if the
// store holds h already.
func (s *Store) admit(h *Header) (*Version, error) {
	head := s.Head().Seq
	if h.Seq <= head {
		return nil, s.Expect(h.Ref())
	}
	if g := s.genesis.Load(); g != nil && h.Seq == g.Catalog.Seq && h.Ref() != g.Catalog {
		return nil, fmt.Errorf("%w: change %d is not the one that the genesis names", ErrConflict, h.Seq)
	}
	prev, err := s.orEmpty(head)
	if err == nil {
		err = h.follows(prev)
	}
	if err != nil {
		return nil, err
	}
	return prev, nil
}

// orEmpty is stored, with a zero Version for the state before the first change.
func (s *Store) orEmpty(seq uint64) (*Version, error) {
	if seq == 0 {
		return new(Version), nil
	}
	return s.stored(seq)
}

func spool(to io.Writer, h *Header, body io.Reader) error {
	if _, err := to.Write(h.encode()); err != nil {
		return err
	}
	hash := sha256.New()
	n, err := io.Copy(io.MultiWriter(to, hash), io.LimitReader(body, h.bodySize()+1))
	switch {
	case err != nil:
		return fmt.Errorf("receiving change %d: %w", h.Seq, err)
	case n != h.bodySize():
		return refuse("its body does not have the %d bytes that its header gives", h.bodySize())
	case mesh.Hash(hash.Sum(nil)) != h.Body:
		return refuse("its body is not the one that was signed")
	}
	return nil
}
