// Package publish keeps verdicts as immutable files, and builds their proofs.
// A copy of its v1 folder on any web server is a mirror.
package publish

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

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
	root   string
	keep   mesh.Epoch // how many verdicts stay recomputable
	latest atomic.Pointer[Announcement]
	mapped mappedEpochs
	recent recentProofs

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

// Open prepares the folder at root for g's mesh. Verdicts are dropped when
// they are more than keep (0 means DefaultKeep) behind the latest. That is
// counted in epochs, so a clock that jumps cannot erase history.
func Open(root string, g *mesh.Genesis, keep time.Duration) (*Dir, error) {
	d := &Dir{root: root, keep: mesh.Epoch(max(cmp.Or(keep, DefaultKeep)/g.Schedule.EpochLength(), 1))}
	if err := d.claim(g); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(d.Path(layout.Epochs))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if e, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			d.epochs = append(d.epochs, mesh.Epoch(e))
		}
	}
	slices.Sort(d.epochs)
	d.latest.Store(&Announcement{Superseded: make(chan struct{})})
	for _, e := range slices.Backward(d.epochs) {
		head, err := d.Head(e)
		if _, unreadable := errors.AsType[*fs.PathError](err); unreadable && !errors.Is(err, fs.ErrNotExist) {
			continue // it may be whole
		}
		intact := err == nil && !d.Uncertified(head)
		if intact && d.Has(layout.Table(e)) {
			// Pruning comes before any write, so that a lower keep frees a full disk.
			if err := d.prune(head.Epoch); err != nil {
				return nil, err
			}
			return d, d.announce(head)
		}
		// Without its head an epoch is not served, and the gap is filled like any other.
		if !intact {
			if err := os.RemoveAll(d.Path(layout.Head(e))); err != nil {
				return nil, err
			}
		}
	}
	return d, nil
}

// claim writes the genesis, unless the folder belongs to another mesh.
func (d *Dir) claim(g *mesh.Genesis) error {
	if old, err := mesh.LoadGenesis(d.Path(layout.Genesis)); err == nil && old.ID() != g.ID() {
		return fmt.Errorf("%s holds the verdicts of mesh %q (%s), not %s", d.root, old.Name, old.ID().Short(), g.ID().Short())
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
func (d *Dir) Head(e mesh.Epoch) (*verdict.Head, error) {
	data, err := os.ReadFile(d.Path(layout.Head(e)))
	if err != nil {
		return nil, err
	}
	head, err := verdict.DecodeHead(data)
	if err == nil && head.Epoch != e {
		err = fmt.Errorf("it is the head of epoch %d", head.Epoch)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", d.Path(layout.Head(e)), err)
	}
	return head, nil
}

// Table returns a published table, checked against its head.
func (d *Dir) Table(e mesh.Epoch) (*verdict.Table, error) {
	head, err := d.Head(e)
	if err != nil {
		return nil, err
	}
	data, err := os.ReadFile(d.Path(layout.Table(e)))
	if err != nil {
		return nil, err
	}
	table, err := verdict.OpenTable(data, head.Certificate.Root)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", d.Path(layout.Table(e)), err)
	}
	return table, nil
}

// Charter returns a published charter, checked against its hash.
func (d *Dir) Charter(hash mesh.Hash) (*mesh.Charter, error) {
	data, err := os.ReadFile(d.Path(layout.Charter(hash)))
	if err != nil {
		return nil, err
	}
	charter, err := mesh.DecodeCharter(data)
	if err != nil || charter.Hash() != hash {
		return nil, fmt.Errorf("%s is damaged", d.Path(layout.Charter(hash)))
	}
	return charter, nil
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
func (d *Dir) announce(head *verdict.Head) error {
	old := d.latest.Load()
	if old.Head != nil && old.Head.Epoch > head.Epoch {
		return nil
	}
	encoded := head.Encode()
	d.latest.Store(&Announcement{head, encoded, make(chan struct{})})
	close(old.Superseded)
	return durable.Ensure(d.Path(layout.Latest), encoded)
}

// Uncertified reports whether a stored head's certificate is damaged, which no
// hash would show. Without the head's charter it cannot tell, and says no.
func (d *Dir) Uncertified(head *verdict.Head) bool {
	charter, err := d.Charter(head.Terms.Charter)
	return err == nil && verdict.NewPanel(head.Mesh, charter.Roster).VerifyHead(head) != nil
}
