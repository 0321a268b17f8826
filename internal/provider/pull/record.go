package pull

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// A record is what is saved of a task, as JSON in ID.json. It is written for each
// order and at the end. Progress is not saved, since the draft's length shows it.
type record struct {
	Order    []byte        `json:"order,omitempty"` // the latest Fetch, encoded
	Draft    string        `json:"draft"`           // a random name, which never changes
	Deadline time.Time     `json:"deadline,omitzero"`
	Ended    time.Time     `json:"ended,omitzero"`
	Status   assign.Status `json:"status"`
	// Seen has the expiry of each order that was taken, by its digest.
	Seen map[mesh.Hash]uint64 `json:"seen"`
}

const recordSuffix = ".json"

func (q *Queue) recordPath(id mesh.ItemID) string {
	return filepath.Join(q.config.Dir, id.String()+recordSuffix)
}

// save writes a task's record. The copying goes on if that fails: after a
// restart the archive is then told Unknown, and assigns the item again.
func (q *Queue) save(t *task) {
	if q.config.Dir == "" {
		return
	}
	t.saving.Lock()
	defer t.saving.Unlock()
	q.mu.Lock()
	data, err := json.Marshal(t.record)
	q.mu.Unlock()
	if err == nil {
		err = durable.WriteFile(q.recordPath(t.item), data)
	}
	if err != nil {
		_ = osfile.Remove(q.recordPath(t.item)) // or an earlier order's Done would pass for this one's
		q.config.Log.Warn("cannot save an assignment, so a restart will forget it", "item", t.item, "error", err)
	}
}

// forget drops a task and its record, unless a new order has come for it.
func (q *Queue) forget(t *task) {
	if q.config.Dir != "" {
		_ = osfile.Remove(q.recordPath(t.item)) // the next run would forget it again
	}
	q.mu.Lock()
	ordered := len(t.Seen) > 0
	if !ordered && q.tasks[t.item] == t {
		delete(q.tasks, t.item)
	}
	q.mu.Unlock()
	if ordered {
		q.save(t)
	}
}

// load reads the records, and deletes those that are damaged.
func (q *Queue) load() {
	entries, err := os.ReadDir(q.config.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		q.config.Log.Warn("cannot recall any assignments", "error", err)
	}
	for _, entry := range entries {
		id, err := mesh.ParseItemID(strings.TrimSuffix(entry.Name(), recordSuffix))
		if err != nil {
			continue
		}
		if t, err := q.loadOne(id); err == nil {
			q.tasks[id] = t
		} else {
			q.config.Log.Warn("cannot recall an assignment; the archive will send it again", "item", id, "error", errors.Join(err, osfile.Remove(q.recordPath(id))))
		}
	}
}

func (q *Queue) loadOne(id mesh.ItemID) (*task, error) {
	data, err := osfile.ReadFile(q.recordPath(id))
	if err != nil {
		return nil, err
	}
	t := &task{item: id}
	if err := json.Unmarshal(data, &t.record); err != nil {
		return nil, err
	}
	if t.Order != nil {
		if t.order, err = assign.Decode(t.Order); err != nil {
			return nil, err
		}
	}
	if t.Seen == nil || t.Draft != filepath.Base(t.Draft) || t.Status.State.Active() && t.order.Item != id {
		return nil, errors.New("its record is damaged")
	}
	return t, nil
}
