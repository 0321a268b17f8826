// Package publish keeps verdicts as immutable files, and builds their proofs.
// A copy of its v1 folder on any web server is a mirror.
package publish

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// DefaultKeep is how much history is kept unless the operator says otherwise.
const DefaultKeep = 90 * 24 * time.Hour

// stagedDir holds a verdict that is not certified yet. It is never served.
const stagedDir = "staged"

// preparedFile holds an input set whose verdict is being computed. Nor is that served.
const preparedFile = "prepared/inputs"

// Dir is a folder of published verdicts. One process may write it at a time.
// Its methods are safe for concurrent use.
type Dir struct {
	// Bulletins is served beside the files.
	Bulletins Board

	deleted atomic.Int64 // see TakeDeleted

	root    string
	keep    mesh.Epoch    // how many verdicts stay recomputable
	present atomic.Uint64 // see SetPresent
	latest  atomic.Pointer[Announcement]
	mapped  mappedEpochs
	recent  recentProofs

	mu     sync.Mutex // serializes writers, and guards the rest
	epochs []mesh.Epoch
	staged mesh.Hash

	preparing sync.Mutex // guards the next, and is taken after mu
	prepared  mesh.Hash
}

// Announcement is the latest head, and must not be changed. Superseded is closed
// when there is a newer one, which wakes every client that waits for it at once.
type Announcement struct {
	Head       *verdict.Head // nil before the first verdict
	Encoded    []byte
	Superseded chan struct{}
}

// ErrDamaged is wrapped by the errors for a file that was read and found wrong.
// One that is absent gives fs.ErrNotExist, and any other error says nothing of the file.
var ErrDamaged = errors.New("is damaged")

// Open prepares the folder at root for g's mesh. Verdicts are dropped when
// they are more than keep (0 means DefaultKeep) behind the latest.
//
// It succeeds on a full disk, and where old verdicts cannot be dropped: Tidy reports those.
func Open(root string, g *mesh.Genesis, keep time.Duration) (*Dir, error) {
	return OpenAt(root, g, keep, math.MaxUint64)
}

// OpenAt is Open for a caller that keeps its own count of time: see SetPresent.
func OpenAt(root string, g *mesh.Genesis, keep time.Duration, present mesh.Epoch) (*Dir, error) {
	d := &Dir{root: root, keep: mesh.Epoch(max(cmp.Or(keep, DefaultKeep)/g.Schedule.EpochLength(), 1))}
	d.SetPresent(present)
	if err := d.claim(g); err != nil {
		return nil, err
	}
	var err error
	if d.epochs, err = d.Stored(); err != nil {
		return nil, err
	}
	d.latest.Store(&Announcement{Superseded: make(chan struct{})})
	d.spareLatest(g.ID())
	for _, e := range slices.Backward(d.epochs) {
		head, err := d.CertifiedHead(e)
		if err == nil && d.Has(layout.Table(e)) {
			d.announce(head)
			break
		}
		// Without its head an epoch is not served, and the gap is filled like any other.
		if errors.Is(err, ErrDamaged) {
			if err := os.RemoveAll(d.Path(layout.Head(e))); err != nil {
				return nil, err
			}
		}
	}
	_ = d.Tidy() // the caller's own Tidy reports what is left
	return d, nil
}

// Stored lists the epochs that have a folder, oldest first, including those that are kept only for their handover.
func (d *Dir) Stored() (epochs []mesh.Epoch, err error) {
	entries, err := os.ReadDir(d.Path(layout.Epochs))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if e, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			epochs = append(epochs, mesh.Epoch(e))
		}
	}
	slices.Sort(epochs)
	return epochs, nil
}

// claim writes the genesis, unless the folder belongs to another mesh. Where the genesis
// in it and its latest verdict disagree, it is taken that one of them is damaged.
func (d *Dir) claim(g *mesh.Genesis) error {
	old, unread := mesh.LoadGenesis(d.Path(layout.Genesis))
	data, _ := os.ReadFile(d.Path(layout.Latest))
	latest, noLatest := verdict.DecodeHead(data)
	switch {
	case unread == nil && old.ID() == g.ID() || noLatest == nil && latest.Mesh == g.ID():
	case unread == nil:
		return fmt.Errorf("%s holds the verdicts of mesh %q (%s), not %s", d.root, old.Name, old.ID().Short(), g.ID().Short())
	case noLatest == nil:
		return fmt.Errorf("%s holds the verdicts of mesh %s, not %s", d.root, latest.Mesh.Short(), g.ID().Short())
	}
	if err := durable.Ensure(d.Path(layout.Genesis), g.Encode()); err != nil {
		return err
	}
	return d.AddCharter(g.Charter)
}

// Path returns where the file with a name from package layout is.
func (d *Dir) Path(name string) string { return filepath.Join(d.root, filepath.FromSlash(name)) }

// Has reports whether the file with a name from package layout exists.
func (d *Dir) Has(name string) bool {
	_, err := os.Stat(d.Path(name))
	return err == nil
}

// Latest returns the newest published head, or nil before the first.
func (d *Dir) Latest() *verdict.Head { return d.latest.Load().Head }

// Announcement returns the latest head as it is served.
func (d *Dir) Announcement() *Announcement { return d.latest.Load() }

// Head returns a published head. A missing one is fs.ErrNotExist.
func (d *Dir) Head(e mesh.Epoch) (*verdict.Head, error) { return d.readHead(layout.Head(e), e) }

func (d *Dir) readHead(name string, e mesh.Epoch) (*verdict.Head, error) {
	data, err := os.ReadFile(d.Path(name))
	if err != nil {
		return nil, err
	}
	head, err := verdict.DecodeHead(data)
	if err == nil && head.Epoch != e {
		err = fmt.Errorf("it is the head of epoch %d", head.Epoch)
	}
	if err != nil {
		return nil, d.damaged(name, err)
	}
	return head, nil
}

// Charter returns a published charter, checked against its hash.
func (d *Dir) Charter(hash mesh.Hash) (*mesh.Charter, error) {
	data, err := os.ReadFile(d.Path(layout.Charter(hash)))
	if err != nil {
		return nil, err
	}
	charter, err := mesh.DecodeCharter(data)
	if err == nil && charter.Hash() != hash {
		err = errors.New("it does not match its hash")
	}
	if err != nil {
		return nil, d.damaged(layout.Charter(hash), err)
	}
	return charter, nil
}

// Inputs returns a published input set, checked against its head. The root does
// not cover signatures, and outsiders check those too, so scope is needed.
func (d *Dir) Inputs(head *verdict.Head, scope batch.Scope) (*inputs.Set, error) {
	return d.readInputs(layout.Inputs(head.Epoch), head, scope)
}

// SpareInputs is Inputs for a set that was staged here, and displaced before its verdict was certified.
func (d *Dir) SpareInputs(head *verdict.Head, scope batch.Scope) (*inputs.Set, error) {
	return d.readInputs(spareInputs(&head.Header), head, scope)
}

func (d *Dir) readInputs(name string, head *verdict.Head, scope batch.Scope) (*inputs.Set, error) {
	data, err := os.ReadFile(d.Path(name))
	if err != nil {
		return nil, err
	}
	set, err := inputs.Open(scope, data)
	if err == nil && set.Root() != head.Inputs {
		err = inputs.ErrWrongSet
	}
	if err != nil {
		return nil, d.damaged(name, err)
	}
	return set, nil
}

func (d *Dir) damaged(name string, why error) error {
	return fmt.Errorf("%s %w: %w", d.Path(name), ErrDamaged, why)
}

// Charters returns every published charter that is intact.
func (d *Dir) Charters() (charters []*mesh.Charter, err error) {
	entries, err := os.ReadDir(d.Path(layout.Charters))
	for _, entry := range entries {
		var hash mesh.Hash
		if hash.UnmarshalText([]byte(entry.Name())) != nil {
			continue // a temporary file
		}
		if charter, err := d.Charter(hash); err == nil {
			charters = append(charters, charter)
		}
	}
	return charters, err
}

// announce makes head the latest, unless a newer one is. Waiting clients hear
// before the file is rewritten: Open restores it from the heads after a crash.
func (d *Dir) announce(head *verdict.Head) {
	if old := d.latest.Load(); old.Head == nil || old.Head.Epoch <= head.Epoch {
		d.latest.Store(&Announcement{head, head.Encode(), make(chan struct{})})
		close(old.Superseded)
	}
}

func (d *Dir) writeLatest() error {
	return durable.Ensure(d.Path(layout.Latest), d.latest.Load().Encoded)
}

// CertifiedHead is Head, and also finds damage to the certificate, which no hash
// would show. Without the head's charter it cannot tell, and finds none.
func (d *Dir) CertifiedHead(e mesh.Epoch) (*verdict.Head, error) {
	return d.readCertified(layout.Head(e), e)
}

func (d *Dir) readCertified(name string, e mesh.Epoch) (*verdict.Head, error) {
	head, err := d.readHead(name, e)
	if err != nil {
		return nil, err
	}
	if head.Certificate.Root != head.Root() {
		return nil, d.damaged(name, errors.New("its certificate is for another verdict"))
	}
	if charter, err := d.Charter(head.Terms.Charter); err == nil {
		if err := verdict.NewPanel(head.Mesh, charter.Roster).VerifyHead(head); err != nil {
			return nil, d.damaged(name, err)
		}
	}
	return head, nil
}
