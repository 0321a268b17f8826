package place

import (
	"encoding/binary"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	unlistedPrefix = "unlisted-copies-"
	// unlistedLasts is how long a daemon keeps a copy that no change lists.
	unlistedLasts = 7 * 24 * time.Hour
	// An entry has an item's ID, a provider, how many holders the item had, and 1 if the copy was begun or 0 if it has failed.
	unlistedEntry = idSize + 4 + 2
)

// An unlistedLog names the copies that a round has begun, until it has signed them all. After a kill they take up room
// at their providers, so the next run must choose the same. It is not synced, and errors cost only that room. It is safe for concurrent use.
type unlistedLog struct {
	mu   sync.Mutex
	file *os.File
}

func (l *unlistedLog) note(a *archive.Archive, it catalog.Item, target mesh.ProviderID, begun bool) {
	entry := append(binary.BigEndian.AppendUint32(it.ID[:], uint32(target)), byte(len(it.Holders)), 0)
	if begun {
		entry[unlistedEntry-1] = 1
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.file == nil {
		l.file, _ = os.CreateTemp(a.Dir, unlistedPrefix)
	}
	_, _ = l.file.Write(entry)
}

// end closes the log, and removes it if its copies are signed.
func (l *unlistedLog) end(signed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.file != nil && l.file.Close() == nil && signed {
		_ = os.Remove(l.file.Name())
	}
	l.file = nil
}

// readUnlisted returns the providers that the logs name for some items, given how many holders each has.
// If that number has changed, the copies were listed. It reports the logs that are out of date to expired.
func readUnlisted(a *archive.Archive, holders map[mesh.ItemID]int, expired func(path string)) map[mesh.ItemID][]mesh.ProviderID {
	found := map[mesh.ItemID][]mesh.ProviderID{}
	files, _ := os.ReadDir(a.Dir)
	for _, file := range files {
		if !strings.HasPrefix(file.Name(), unlistedPrefix) {
			continue
		}
		if info, err := file.Info(); err == nil && time.Since(info.ModTime()) > unlistedLasts {
			expired(a.Path(file.Name()))
			continue
		}
		log, _ := os.ReadFile(a.Path(file.Name()))
		for entry := range slices.Chunk(log[:len(log)-len(log)%unlistedEntry], unlistedEntry) {
			id, target := mesh.ItemID(entry), mesh.ProviderID(binary.BigEndian.Uint32(entry[idSize:]))
			if n, sought := holders[id]; !sought || n != int(entry[unlistedEntry-2]) {
				continue
			}
			if found[id] = slices.DeleteFunc(found[id], func(p mesh.ProviderID) bool { return p == target }); entry[unlistedEntry-1] == 1 {
				found[id] = append(found[id], target)
			}
		}
	}
	return found
}

// findUnlisted keeps the room of each unlisted copy for its own task, until that chooses its providers.
func (c *copier) findUnlisted(tasks []task) {
	holders := make(map[mesh.ItemID]int, len(tasks))
	for _, t := range tasks {
		holders[t.item.ID] = len(t.item.Holders)
	}
	c.unlisted = readUnlisted(c.archive, holders, func(path string) {
		if !c.DryRun {
			_ = os.Remove(path)
		}
	})
	for _, t := range tasks {
		if at := c.unlisted[t.item.ID]; at != nil {
			c.unlisted[t.item.ID] = slices.DeleteFunc(at, func(p mesh.ProviderID) bool { return !c.pool.reserveAt(p, t.item.Size) })
		}
	}
}
