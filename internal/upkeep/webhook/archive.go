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
	// Drop is set in the first call after a change has dropped items.
	Drop *status.Drop `json:"drop,omitempty"`
	Text string       `json:"text"`
}

type told struct {
	Kinds []string `json:"kinds"`
	Drop  uint64   `json:"drop"`
}

// TellOfArchive calls the URL if the kinds of need differ from those that were last delivered from that folder, or if items were dropped since.
func TellOfArchive(ctx context.Context, address string, a *archive.Archive, s *status.Status) error {
	var last told
	_, _ = a.ReadNote(archiveNote, &last) // without it, present trouble is told again
	event, now := ArchiveEvent{State: OK, Mesh: s.Mesh, Epoch: s.Epoch, Needs: s.Needs}, told{Drop: last.Drop}
	if event.Text = fmt.Sprintf("The auditmesh archive %q needs nobody.", s.Mesh); len(s.Needs) > 0 {
		event.State, event.Text = NeedsPerson, fmt.Sprintf("The auditmesh archive %q needs a person.", s.Mesh)
	}
	for _, need := range s.Needs {
		now.Kinds, event.Text = append(now.Kinds, need.Kind), event.Text+"\n"+need.Text
	}
	if drop := s.Service.LastDrop; drop != nil && drop.Change != last.Drop {
		event.Drop, now.Drop = drop, drop.Change
		if event.Text += "\nNote that " + drop.String() + "."; len(s.Needs) == 0 {
			event.Text = fmt.Sprintf("In the auditmesh archive %q, %s.", s.Mesh, drop)
		}
	} else if slices.Equal(now.Kinds, last.Kinds) {
		return nil
	}
	if err := post(ctx, address, event); err != nil {
		return err
	}
	return a.WriteNote(archiveNote, now)
}
