package verdict

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// MaxCharterBytes bounds an encoded charter.
const MaxCharterBytes = 16 << 20

// Source supplies encoded heads and charters. Nothing from it is trusted. No head can be
// checked until the oldest is there, so a source that could make them up must limit their number.
type Source interface {
	Head(mesh.Epoch) ([]byte, error)
	Charter(mesh.Hash) ([]byte, error)
}

// Follower checks heads against the genesis, through changes of charter. It keeps
// the handovers that it has verified, so a walk that breaks off is taken up where
// it ended, from any source. It is safe for concurrent use.
type Follower struct {
	origin *Header

	mu     sync.Mutex
	panels []seated // the genesis charter, then those fetched last
	passed map[mesh.Epoch]handover
}

// A handover is verified, and has the charter that signed it.
type handover struct {
	head    *Head
	charter *mesh.Charter
}

type seated struct {
	hash    mesh.Hash
	charter *mesh.Charter
	panel   *Panel
}

const keptPanels = 4

// NewFollower returns a follower of the mesh that g founds.
func NewFollower(g *mesh.Genesis) *Follower {
	origin := &Origin(g).Header
	first := seated{origin.Terms.Charter, g.Charter, NewPanel(origin.Mesh, g.Charter.Roster)}
	return &Follower{origin: origin, panels: []seated{first}, passed: map[mesh.Epoch]handover{}}
}

// Origin returns the header that every chain of trust starts from.
func (f *Follower) Origin() *Header { return f.origin }

// Prepare decodes the keys that will sign the verdict after trusted, if it has
// their charter. That takes 30 ms for 300 auditors, best spent while waiting.
func (f *Follower) Prepare(trusted *Header) {
	if s, ok := f.recall(trusted.Next.Charter); ok {
		s.panel.Prepare()
	}
}

// Path is how a head was reached.
type Path struct {
	// Handovers are the last verdict of each charter between the trusted
	// header and the head, oldest first.
	Handovers []*Head
	// Charters signed each handover, and then the head.
	Charters []*mesh.Charter
}

// Charter returns the charter of the head's epoch.
func (p *Path) Charter() *mesh.Charter { return p.Charters[len(p.Charters)-1] }

// Follow checks head against a header that is already trusted and older:
// Origin, or one that passed Follow. It costs one certificate for the head and
// one for each change of charter in between, however many epochs have passed.
func (f *Follower) Follow(trusted *Header, head *Head, src Source) (*Path, error) {
	path, err := f.FollowPart(trusted, head, src)
	if err != nil {
		return nil, err
	}
	return path, nil
}

// FollowPart is Follow, but returns a path even with an error. That path has the
// handovers that were verified before the error, if any, and the charters that signed them.
func (f *Follower) FollowPart(trusted *Header, head *Head, src Source) (*Path, error) {
	chain, err := f.trace(trusted, head, src)
	if err != nil {
		return new(Path), err
	}
	path := &Path{Handovers: make([]*Head, 0, len(chain)-1)}
	for _, step := range chain {
		h := step.head
		if h == nil {
			if h, err = fetchHead(step.epoch, src); err != nil {
				return path, fmt.Errorf("verdict %d, which changed the charter: %w", step.epoch, err)
			}
		}
		if err := trusted.leadsTo(&h.Header); err != nil {
			return path, fmt.Errorf("verdict %d is %w: %w", h.Epoch, ErrUncertified, err)
		}
		link := f.kept(h.Epoch)
		if h == head || link.head == nil || link.head.Root() != h.Root() {
			if link, err = f.verify(h, src); err != nil {
				return path, err
			}
		}
		if h != head {
			f.keep(link)
			path.Handovers = append(path.Handovers, link.head) // h may have another certificate, which is unchecked
		}
		trusted, path.Charters = &h.Header, append(path.Charters, link.charter)
	}
	return path, nil
}

// verify checks the certificate of a head whose charter is trusted.
func (f *Follower) verify(h *Head, src Source) (handover, error) {
	s, err := f.seat(h.Terms.Charter, src)
	if err != nil {
		return handover{}, err
	}
	return handover{h, s.charter}, s.panel.VerifyHead(h)
}

func (f *Follower) keep(h handover) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.passed[h.head.Epoch] = h
}

// kept returns the zero value if it has no handover of that epoch.
func (f *Follower) kept(e mesh.Epoch) handover {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.passed[e]
}

// Forget frees the handovers that no walk from trusted needs.
func (f *Follower) Forget(trusted *Header) {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.passed, func(e mesh.Epoch, _ handover) bool { return e <= trusted.Epoch })
}

// heldSteps is how many unverified handovers a walk holds, since a source can make up any number.
// Of the later ones it keeps only the epoch, and fetches each again once those before it are verified.
const heldSteps = 64

// A step is one verdict of a walk. Its head is nil if it was not held.
type step struct {
	epoch mesh.Epoch
	head  *Head
}

// trace walks back from head, through the verdict before each charter took
// force, to one whose charter trusted knows of. Nothing is verified yet.
func (f *Follower) trace(trusted *Header, head *Head, src Source) ([]step, error) {
	if head.Mesh != f.origin.Mesh {
		return nil, fmt.Errorf("verdict %d is %w: it is of mesh %s, not %s", head.Epoch, ErrUncertified, head.Mesh.Short(), f.origin.Mesh.Short())
	}
	chain := []step{{head.Epoch, head}}
	// Stopping at Next, not After, makes the path hold every handover, so
	// that whoever follows can serve the path to others.
	for h := head; h.Terms.CharterSince > trusted.Epoch+1; {
		last := h.Terms.CharterSince - 1
		if last >= h.Epoch {
			return nil, fmt.Errorf("verdict %d is %w: its charters do not lead back to the genesis", head.Epoch, ErrUncertified)
		}
		var err error
		if h, err = f.handoverTo(h, src); err != nil {
			return nil, fmt.Errorf("verdict %d, which changed the charter: %w", last, err)
		}
		chain = append(chain, step{last, h})
		if i := len(chain) - 1 - heldSteps; i > 0 && chain[i].head != f.kept(chain[i].epoch).head {
			chain[i].head = nil
		}
	}
	slices.Reverse(chain)
	return chain, nil
}

// handoverTo returns the verdict before later's charter took force. The one that is kept
// may be of another history, which retired auditors signed.
func (f *Follower) handoverTo(later *Head, src Source) (*Head, error) {
	e := later.Terms.CharterSince - 1
	if known := f.kept(e); known.head != nil && known.head.leadsTo(&later.Header) == nil {
		return known.head, nil
	}
	return fetchHead(e, src)
}

func fetchHead(e mesh.Epoch, src Source) (*Head, error) {
	data, err := src.Head(e)
	if err != nil {
		return nil, err
	}
	h, err := DecodeHead(data)
	if err == nil && h.Epoch != e {
		err = fmt.Errorf("got verdict %d instead", h.Epoch)
	}
	return h, err
}

// leadsTo checks that later runs under the charter that h handed on. A roster
// that h has announced the end of cannot sign past that end.
func (h *Header) leadsTo(later *Header) error {
	want := h.After
	if later.Epoch == h.Epoch+1 {
		want = h.Next
	}
	switch {
	case later.Epoch <= h.Epoch:
		return fmt.Errorf("it is not after verdict %d", h.Epoch)
	case later.Mesh != h.Mesh:
		return errors.New("it is of another mesh")
	case later.Terms.Charter != want.Charter || later.Terms.CharterSince != want.CharterSince:
		return fmt.Errorf("its charter is not the one that verdict %d announced", h.Epoch)
	case later.Epoch == h.Epoch+1 && later.Prev != h.Root():
		return fmt.Errorf("it does not follow from verdict %d", h.Epoch)
	}
	return nil
}

// Charter returns the charter with the given hash, from memory or from src.
func (f *Follower) Charter(hash mesh.Hash, src Source) (*mesh.Charter, error) {
	s, err := f.seat(hash, src)
	return s.charter, err
}

// Panel returns the panel of the charter with the given hash, from memory or from src.
func (f *Follower) Panel(hash mesh.Hash, src Source) (*Panel, error) {
	s, err := f.seat(hash, src)
	return s.panel, err
}

func (f *Follower) seat(hash mesh.Hash, src Source) (seated, error) {
	if s, ok := f.recall(hash); ok {
		return s, nil
	}
	data, err := src.Charter(hash)
	if err != nil {
		return seated{}, fmt.Errorf("charter %s: %w", hash.Short(), err)
	}
	charter, err := mesh.DecodeCharter(data)
	if err != nil {
		return seated{}, err
	}
	if charter.Hash() != hash {
		return seated{}, fmt.Errorf("charter %s does not match its hash", hash.Short())
	}
	return f.add(hash, charter), nil
}

// Remember spares a source the request for a charter that the caller has. The hash must be the charter's.
func (f *Follower) Remember(hash mesh.Hash, charter *mesh.Charter) {
	if _, ok := f.recall(hash); !ok {
		f.add(hash, charter)
	}
}

// Remembered returns the panel of a charter that is in memory, or nil.
func (f *Follower) Remembered(hash mesh.Hash) *Panel {
	s, _ := f.recall(hash)
	return s.panel
}

func (f *Follower) add(hash mesh.Hash, charter *mesh.Charter) seated {
	s := seated{hash, charter, NewPanel(f.origin.Mesh, charter.Roster)}
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.panels) == keptPanels {
		f.panels = slices.Delete(f.panels, 1, 2) // the genesis charter stays
	}
	f.panels = append(f.panels, s)
	return s
}

func (f *Follower) recall(hash mesh.Hash) (seated, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if i := slices.IndexFunc(f.panels, func(s seated) bool { return s.hash == hash }); i >= 0 {
		return f.panels[i], true
	}
	return seated{}, false
}
