// Package archive is the tool of the party that owns the data: it founds a
// mesh, signs changes to its catalog and roster, places and repairs copies, and
// delivers the changes to the auditors.
//
// All its state is one folder:
//
//	archive.key     a working key, which signs changes (it may be kept elsewhere)
//	catalog/        the chain of changes
//	genesis.json    once the mesh is founded
//	names/          a cache of the names, which say which path held which item, and the drafts of edits to them
//	signed/         the journal: which command signed each of the folder's own changes, and which edits did not stand
//	imports-seen.json, adopted.json  what its own imports have found, and which change is final
//	encrypted/      the encrypted items of private folders, until providers hold them
//	private-folders.json  the folders that it was asked to import as private
//	names-index/    which paths each item has; it is made anew if it is missing
//	checked.json, habits.json  caches: which items were short of copies, and when providers sleep
//	rosters.json    a cache: which changes have each roster
//	.waiting-*      the commands that wait for a lock
//	holders.cache   a cache of the shards' holders
//	damaged/        the copies in which the archive's own reads have met damage
//	fetching/       the targets of long fetches, so that a later run goes on with them
//	hashed*.json    what each daemon has said that it serves in place
//	unlisted-copies-*  the copies that a running or killed command has made, and not signed
//	stripes-begun/  where the shards of each new stripe were sent, until a verdict has adopted its change
//	unconfirmed/, layouts-read.cache  the imported items that place has yet to see stored, and the layouts that the folder has read
//	takedown-answers.json  which daemons have shown since the latest takedown that they follow verdicts
//	aliases.json    the providers whose names lead to another's IP address
//	stores.json     the ID of the store at each provider's address
//	networks.json   a cache: the network of each provider's name
//	founding-word   until a new mesh has been told to start
//	last-verdict.json  the latest verdict that the archive has verified
package archive

import (
	"errors"
	"fmt"
	"hash"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// The names of the files in an archive's folder.
const (
	KeyFile      = "archive.key"
	CatalogDir   = "catalog"
	GenesisFile  = "genesis.json"
	ManifestFile = "manifest.jsonl" // of earlier releases
)

// ErrNoChange means that the catalog already is as asked, so nothing was signed.
var ErrNoChange = errors.New("nothing to change")

// Archive is an open archive folder. It is not safe for concurrent use.
type Archive struct {
	// Store holds the chain, and Version is its newest version.
	Store   *catalog.Store
	Version *catalog.Version
	// Genesis is nil until the mesh is founded.
	Genesis *mesh.Genesis
	// Now is the clock, and Progress hears of long work: how many items and
	// bytes are done so far. Progress is called from one goroutine at a time.
	Now      func() time.Time
	Progress func(items, bytes uint64)
	// Expect hears how many items and bytes Progress will reach, or zeros once that is not known.
	Expect func(items, bytes uint64)
	// Warn hears of something that the user should know, and that fails no command.
	Warn func(text string)
	// Wait is called while another command holds a lock, and reports whether to
	// try again. By default it does not.
	Wait func() bool
	// Guard may forbid a change, given the roster that it leaves. By default it
	// forbids none. A caller that can reach the auditors sets it to call Vet.
	Guard func(mesh.Roster) error
	// Phrase is asked for the recovery phrase when the root key is needed, and this machine does not
	// keep it. By default it returns ErrNeedsRoot.
	Phrase func() (keys.Phrase, error)
	// ReadsAsRoot says that recovery opens the names with the root key, so that it needs no working key.
	ReadsAsRoot bool
	// AcceptsStale says that the user has asked to read the names that the folder has, even if the catalog has newer ones.
	AcceptsStale bool
	// NewPhrase is the recovery phrase that Init has made, to be shown to the user.
	NewPhrase keys.Phrase
	// Skew is how far the auditors' clocks seemed ahead of Now at the last survey.
	Skew atomic.Int64
	// Unanswered is when Vet last waited in vain for a quorum.
	Unanswered time.Time
	// GivesWay means that the caller signs again if another folder's change wins. Delivery then leaves the way to any rival that came first.
	GivesWay bool
	// Fetcher reaches providers for the names that an edit needs, after another folder's has won. It may be nil.
	Fetcher *fetch.Fetcher
	// Edit is the command of the last edit of the names that this process has made, and EditStamp the stamp of its snapshot, or zero if it made none.
	Edit      string
	EditStamp [16]byte
	// Command is the running command, as the journal has it. Unattended means that it is the service.
	Command    string
	Unattended bool
	input      hash.Hash // of the running command's files; see NewInput
	// Reason is the user's word on why this process edits the names. Its snapshots keep it.
	Reason string
	// signed has all of this process's changes, and own the last of each chain that it depends on; see LostOwn.
	signed, own []mesh.CatalogRef
	// Signed reports whether this process has signed a change.
	Signed bool
	// MayHaveSigned is also true after a commit that failed. That change may be on disk, and the next command then sends it.
	MayHaveSigned bool
	// Upgrading lets this process sign changes for a mesh that is on older rules.
	Upgrading bool

	Dir, KeyPath string
	Secret       *keys.Secret
	root         *keys.Secret // once it has been needed
	lock         *flock.Flock
}

// Open opens the archive in dir. The key is read from keyPath, or from the
// folder if that is empty, and only once something has to be signed.
func Open(dir, keyPath string) (*Archive, error) {
	if _, err := os.Stat(filepath.Join(dir, CatalogDir)); err != nil {
		return nil, fmt.Errorf("%s is not an archive; `auditmesh archive init` makes one: %w", dir, err)
	}
	a, err := OpenEmpty(dir, keyPath)
	if errors.Is(err, catalog.ErrDamaged) {
		return nil, fmt.Errorf("%w; `auditmesh archive recover` mends it", err)
	} else if err != nil {
		return nil, err
	}
	if a.Version == nil {
		return nil, fmt.Errorf("the archive in %s is empty; run `auditmesh archive init`", dir)
	}
	return a, nil
}

func OpenEmpty(dir, keyPath string) (*Archive, error) {
	if keyPath == "" {
		keyPath = filepath.Join(dir, KeyFile)
	}
	a := &Archive{Dir: dir, KeyPath: keyPath, Now: time.Now, Progress: func(_, _ uint64) {}}
	a.Wait, a.Guard = func() bool { return false }, func(mesh.Roster) error { return nil }
	a.Expect, a.Warn = func(_, _ uint64) {}, func(string) {}
	a.Phrase = func() (keys.Phrase, error) { return keys.Phrase{}, ErrNeedsRoot }
	return a, a.Reload()
}

// Reload reads the folder afresh. If that fails, the archive stays as it was.
func (a *Archive) Reload() error {
	const tries = 10 // each failure means that another command has gone back by a change meanwhile
	err := a.reload()
	for i := 1; i < tries && errors.Is(err, catalog.ErrDisplaced); i++ {
		err = a.reload()
	}
	return err
}

func (a *Archive) reload() error {
	open := a.Store.Reopen
	if a.Store == nil {
		open = func() (*catalog.Store, error) { return catalog.Open(a.Path(CatalogDir)) }
	}
	store, err := open()
	if err != nil {
		return err
	}
	version := a.Version
	if store.Head().Seq > 0 {
		if version, err = store.Latest(); err != nil {
			return err
		}
	}
	genesis, err := mesh.LoadGenesis(a.Path(GenesisFile))
	if err == nil {
		err = store.Bind(genesis)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err == nil {
		a.Store, a.Version, a.Genesis = store, version, genesis
	}
	return err
}

// HoldNewest reads the folder afresh, and keeps its items readable, though other
// commands may sign and prune at any moment. So it tries again for as long as the chain moves.
func (a *Archive) HoldNewest() error {
	for tried := a.Store; ; {
		err := a.Reload()
		if err == nil {
			err = a.Version.KeepItems()
		}
		if err == nil {
			return nil
		}
		now, unknown := catalog.Open(a.Path(CatalogDir))
		if unknown != nil || tried == nil || now.Head() == tried.Head() {
			return err
		}
		tried = now
	}
}

// Path returns the path of one of the archive's files.
func (a *Archive) Path(name string) string { return filepath.Join(a.Dir, name) }

// Epoch returns the mesh's epoch, by the auditors' clocks once they have been asked, or 0 before the first.
func (a *Archive) Epoch() mesh.Epoch {
	if a.Genesis == nil {
		return 0
	}
	epoch, _, _ := a.Genesis.Schedule.At(a.meshTime())
	return epoch
}

// Soonest returns the first epoch that can run under a change that is delivered now. In the
// grace after an epoch its verdict is still open, so this can be one less than Earliest.
func (a *Archive) Soonest() mesh.Epoch {
	earliest := a.Earliest()
	if a.Genesis != nil && a.Epoch() > a.Genesis.Schedule.First && a.meshTime().Before(a.Genesis.Schedule.Cutoff(a.Epoch()-1)) {
		return earliest - 1
	}
	return earliest
}

// leastSkew is the smallest difference of clocks that the date of an answer can show for sure.
const leastSkew = time.Minute

func (a *Archive) sureSkew() time.Duration {
	if skew := time.Duration(a.Skew.Load()); skew.Abs() >= leastSkew {
		return skew
	}
	return 0
}

// MostSkew returns what to add to Now for a time that is not before the auditors' at the last survey.
// The dates of their answers are cut to whole seconds.
func (a *Archive) MostSkew() time.Duration {
	return max(a.sureSkew(), time.Duration(a.Skew.Load())+time.Second)
}

// meshTime is the present by the auditors' clocks, once they have been asked.
func (a *Archive) meshTime() time.Time { return a.Now().Add(a.sureSkew()) }

// Earliest returns the first epoch that a change signed now can be planned for: the
// verdict of this epoch adopts it, and that fixes the terms two epochs on.
func (a *Archive) Earliest() mesh.Epoch {
	if a.Genesis == nil {
		return 1
	}
	return max(a.Epoch(), a.Genesis.Schedule.First) + 2
}

// Provider returns the provider with a name.
func (a *Archive) Provider(name string) (catalog.Provider, error) {
	for _, p := range a.Version.Providers() {
		if p.Name == name {
			return p, nil
		}
	}
	return catalog.Provider{}, fmt.Errorf("the catalog has no provider named %q", name)
}
