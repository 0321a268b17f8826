package webhook

import (
	"context"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/status"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// archiveNote holds what the archive's hook last delivered.
const archiveNote = "webhook.json"

// NeedsPerson is the state of an archive that has needs.
const NeedsPerson State = "needs_person"

// ArchiveEvent is the body of a call about an archive.
type ArchiveEvent struct {
	State State         `json:"state"`
	Mesh  string        `json:"mesh"`
	Epoch mesh.Epoch    `json:"epoch"`
	Needs []status.Need `json:"needs"`
	// Drop is set in one call for each change that has dropped items.
	Drop *status.Drop `json:"drop,omitempty"`
	Text string       `json:"text"`
}

// told is what was last delivered. Drop and Total are those of the last drop.
type told struct {
	Kinds []string `json:"kinds"`
	Drop  uint64   `json:"drop"`
	Total uint64   `json:"total,omitempty"`
}

// TellOfArchive calls the URL once for each drop that has not been delivered from that folder, or else if the kinds of need have changed.
func TellOfArchive(ctx context.Context, address string, a *archive.Archive, s *status.Status) error {
	var last told
	_, _ = a.ReadNote(archiveNote, &last) // without it, present trouble is told again
	event, now := ArchiveEvent{State: OK, Mesh: s.Mesh, Epoch: s.Epoch, Needs: s.Needs}, told{Drop: last.Drop, Total: last.Total}
	if event.Text = fmt.Sprintf("The auditmesh archive %q needs nobody.", s.Mesh); len(s.Needs) > 0 {
		event.State, event.Text = NeedsPerson, fmt.Sprintf("The auditmesh archive %q needs a person.", s.Mesh)
	}
	for _, need := range s.Needs {
		now.Kinds, event.Text = append(now.Kinds, need.Kind), event.Text+"\n"+need.Text
	}
	deliver := func(event ArchiveEvent) error {
		if err := post(ctx, address, event); err != nil {
			return err
		}
		return a.WriteNote(archiveNote, now)
	}
	drops := s.Service.Drops
	drops = drops[1+slices.IndexFunc(drops, func(d status.Drop) bool { return d.Change == last.Drop && d.Total == last.Total }):]
	if len(drops) == 0 && !slices.Equal(now.Kinds, last.Kinds) {
		return deliver(event)
	}
	for _, drop := range drops {
		now.Drop, now.Total = drop.Change, drop.Total
		if err := deliver(event.with(&drop)); err != nil {
			return err
		}
	}
	return nil
}

func (e ArchiveEvent) with(drop *status.Drop) ArchiveEvent {
	if e.Drop, e.Text = drop, e.Text+"\nNote that "+drop.String()+"."; len(e.Needs) == 0 {
		e.Text = fmt.Sprintf("In the auditmesh archive %q, %s.", e.Mesh, drop)
	}
	return e
}
