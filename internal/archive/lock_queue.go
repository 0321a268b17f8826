package archive

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Commands get a lock in the order in which they began to wait. Otherwise one that takes it again and again would starve the others.
// Each that waits has a ticket: an empty file in the archive's folder, which it touches whenever it looks.
// Tickets decide only the order. One that cannot be written costs its command its place, and no more.

// ticketLife is how long a ticket counts without a touch, so a command that was killed or suspended holds nobody up for longer. Tests raise it.
var ticketLife = 3 * time.Second

// ticketLitter is the age at which one is deleted. If its command goes on after all, it writes it again.
const ticketLitter = time.Hour

// A ticket is one command's place in the queue for a lock.
type ticket struct {
	dir, prefix string
	name        string // empty until it waits
}

func (a *Archive) ticketFor(lock string) *ticket {
	return &ticket{dir: a.Dir, prefix: ".waiting-" + lock + "-"}
}

// queue returns the names of the lock's tickets, oldest first.
func (t *ticket) queue() (names []string) {
	entries, _ := os.ReadDir(t.dir) // taking the lock reports what is wrong
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), t.prefix) {
			names = append(names, entry.Name())
		}
	}
	return names
}

// isNext reports whether no command that still waits has come earlier.
func (t *ticket) isNext() bool {
	for _, name := range slices.Backward(t.queue()) {
		if t.name != "" && name >= t.name {
			continue
		}
		path := filepath.Join(t.dir, name)
		info, err := os.Stat(path)
		if err != nil {
			continue
		}
		if age := time.Since(info.ModTime()).Abs(); age < ticketLife {
			return false
		} else if age > ticketLitter {
			_ = os.Remove(path)
		}
	}
	return true
}

// renew joins the end of the queue, or shows that the command still waits.
func (t *ticket) renew() {
	if t.name == "" {
		var last uint64
		if queue := t.queue(); len(queue) > 0 {
			number, _, _ := strings.Cut(strings.TrimPrefix(queue[len(queue)-1], t.prefix), "-")
			last, _ = strconv.ParseUint(number, 10, 64)
		}
		t.name = fmt.Sprintf("%s%020d-%s", t.prefix, last+1, rand.Text())
	}
	path, now := filepath.Join(t.dir, t.name), time.Now()
	if os.Chtimes(path, now, now) != nil && os.WriteFile(path, nil, 0o644) == nil {
		_ = os.Chtimes(path, now, now) // a file server has a clock of its own
	}
}

// leave gives up the place.
func (t *ticket) leave() {
	if t.name != "" {
		_ = os.Remove(filepath.Join(t.dir, t.name))
	}
}
