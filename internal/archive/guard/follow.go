package guard

import (
	"os"
	"path/filepath"
	"sync"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/system/stamp"
)

// Follow is for long work, during which another command may mark a folder. It returns a function that
// gives g with the marks that the archive's folder dir has at that moment. The function is safe for concurrent use.
func (g *Guard) Follow(dir string) func() (*Guard, error) {
	var mu sync.Mutex
	path, current, loaded := filepath.Join(dir, noteFile), g, ""
	return func() (*Guard, error) {
		mu.Lock()
		defer mu.Unlock()
		info, err := os.Stat(path)
		if err != nil {
			return current, archive.IgnoreAbsent(err)
		}
		if now := stamp.Of(path, info); now != loaded {
			next, err := Load(dir)
			if err != nil {
				return nil, err
			}
			next.IsPublic = g.IsPublic
			for mark, group := range g.groups {
				next.Add(group, mark)
			}
			current, loaded = next, now
		}
		return current, nil
	}
}
