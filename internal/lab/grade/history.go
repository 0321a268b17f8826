// Package grade writes the report of a laboratory run. It measures the run from
// its logs, and leaves the promises to the judge in history/check.
package grade

import (
	judged "github.com/auditmesh/auditmesh/history/record"
	"github.com/auditmesh/auditmesh/internal/auditor"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// history is every entry of a run, by kind. Each process's are in order.
type history struct {
	*world.World
	entries map[string][]record.Entry
}

// readHistory reads every log below dir.
func readHistory(w *world.World, dir string) (*history, error) {
	h := &history{w, map[string][]record.Entry{}}
	entries, err := judged.LoadAll[record.Entry](dir, "*.jsonl")
	for _, e := range entries {
		h.entries[e.Kind] = append(h.entries[e.Kind], e)
	}
	return h, err
}

// steps returns what honest auditors logged of one step in one epoch.
func (h *history) steps(step auditor.Step, epoch mesh.Epoch) (found []record.Entry) {
	for _, e := range h.of(string(step), epoch) {
		if h.Honest(mesh.AuditorID(e.Who)) {
			found = append(found, e)
		}
	}
	return found
}

func (h *history) of(kind string, epoch mesh.Epoch) (found []record.Entry) {
	for _, e := range h.entries[kind] {
		if e.Epoch == epoch {
			found = append(found, e)
		}
	}
	return found
}
