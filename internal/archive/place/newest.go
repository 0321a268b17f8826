package place

import (
	"errors"
	"io/fs"
	"os"
	"sync"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// errDropped means that the newest version no longer lists an item, so nobody may be sent its bytes.
var errDropped = errors.New("it was dropped meanwhile")

// errLeaves means that a provider may get no more copies.
var errLeaves = errors.New("it is leaving, or was retired or convicted meanwhile")

// A newestVersion lets tasks see what any command has signed in the folder, without the folder's lock.
// While nothing is signed, a look costs one system call. It is safe for concurrent use.
type newestVersion struct {
	mu      sync.Mutex
	dir     string
	version *catalog.Version
	leaving map[mesh.ProviderID]bool // nil until it is needed
	// next is the file that the change after version will have. Such files are never pruned.
	next string
	// own is a handle that no other code uses. It is opened when it is first needed.
	own *archive.Archive
}

// startAt takes up an archive's version, whose items must be kept readable.
func (n *newestVersion) startAt(a *archive.Archive) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.take(a)
}

func (n *newestVersion) take(a *archive.Archive) {
	n.dir, n.version, n.leaving = a.Dir, a.Version, nil
	n.next, _ = a.Store.ChangeFile(a.Version.Ref().Seq + 1) // the error says that it is not signed yet
}

// item returns an item as it is listed now, or errDropped.
func (n *newestVersion) item(id mesh.ItemID) (catalog.Item, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.update(); err != nil {
		return catalog.Item{}, err
	}
	it, listed, err := n.version.Item(id)
	if err == nil && !listed {
		err = errDropped
	}
	return it, err
}

// checkStays returns errLeaves if a provider may not be listed for new bytes.
func (n *newestVersion) checkStays(id mesh.ProviderID) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := n.update(); err != nil {
		return err
	}
	if n.leaving == nil {
		stored, err := settings.Members(n.version)
		if err != nil {
			return err
		}
		n.leaving = leavers(n.version, stored)
	}
	if providers := n.version.Providers(); int(id) >= len(providers) || !(members{leaving: n.leaving}).takes(&providers[id]) {
		return errLeaves
	}
	return nil
}

// update reads the folder again, if anything has been signed.
func (n *newestVersion) update() error {
	if _, err := os.Stat(n.next); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if n.own == nil {
		n.own, _ = archive.OpenEmpty(n.dir, "") // HoldNewest reads the folder again, and reports what lasts
	}
	err := n.own.HoldNewest()
	if err == nil {
		n.take(n.own)
	}
	return err
}
