package status

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/auditmesh/auditmesh/internal/archive"
)

// namesShown is how many providers a line names.
const namesShown = 5

// A Line is one row of the summary, which the command and the page both show.
type Line struct{ Label, Text string }

// Summary returns the status in words, without its needs and data sets.
func (s *Status) Summary() []Line {
	rented, room := humanize.IBytes(s.Rented), humanize.IBytes(s.Room.Free)
	if s.Stored > 0 {
		rented += fmt.Sprintf(", which is %.2f for each stored byte", float64(s.Rented)/float64(s.Stored))
	}
	if s.Room.Unlimited > 0 {
		room += fmt.Sprintf(", and %d providers state no limit", s.Room.Unlimited)
	}
	lines := []Line{
		{"stored", fmt.Sprintf("%s in %d items", humanize.IBytes(s.Stored), s.Items.All())},
		{"rented", rented},
		{"free room", room},
		{"to repair", fmt.Sprintf("%d items, and %d of %d stripes", s.Items.Repairing+s.Items.AtRisk+s.Items.Unreadable, s.StripesToRebuild, s.Stripes)},
		{"being placed", fmt.Sprintf("%d items", s.Items.Placing)},
		{"providers", s.providersText()},
		{"stopped", some(s.Providers.Stopped)},
		{"convicted", some(s.Providers.Convicted)},
		{"service", s.serviceText()},
	}
	if s.Thin {
		lines = append(lines, Line{"verdict", "verifies under half of the providers, so these figures may be old"})
	}
	if s.Service != nil && s.Service.LastDrop != nil {
		lines = append(lines, Line{"last drop", s.Service.LastDrop.String()})
	}
	if s.Service != nil && len(s.Service.Drops) > 1 { // so that your own drop hides no thief's
		var earlier archive.Listing[string]
		for _, d := range slices.Backward(s.Service.Drops[:len(s.Service.Drops)-1]) {
			earlier.Add(fmt.Sprintf("%d items by %s in change %d", d.Items, d.Key, d.Change))
		}
		lines = append(lines, Line{"before that", some(earlier)})
	}
	return lines
}

func (d *Drop) String() string {
	return fmt.Sprintf("change %d, signed by %s, dropped %d items; if it is not yours, run 'auditmesh archive undo' within a week", d.Change, d.Key, d.Items)
}

func (s *Status) providersText() string {
	switch p := s.Providers; {
	case s.NoVerdict:
		return "not known"
	case p.Lapsed > 0:
		return fmt.Sprintf("%d pass, %d fail, and auditors can no longer ask %d", p.Passing, p.Failing, p.Lapsed)
	default:
		return fmt.Sprintf("%d pass, and %d fail", p.Passing, p.Failing)
	}
}

func (s *Status) serviceText() string {
	switch service := s.Service; {
	case service == nil:
		return "none has run in this folder"
	case !s.serviceRuns:
		return "last seen at " + service.Seen.UTC().Format("2006-01-02 15:04:05 UTC")
	case service.Standby:
		return "standing by for another"
	}
	return "running"
}

func some(l archive.Listing[string]) string {
	if l.Count == 0 {
		return "none"
	}
	text := strings.Join(l.First[:min(l.Count, namesShown)], ", ")
	if l.Count > namesShown {
		text += fmt.Sprintf(", and %d more", l.Count-namesShown)
	}
	return text
}

// String returns the counts that are not zero, worst first.
func (c Counts) String() string {
	var parts []string
	for _, part := range []struct {
		n    int64
		word string
	}{{c.Unreadable, "unreadable"}, {c.AtRisk, "at risk"}, {c.Placing, "being placed"}, {c.Repairing, "to repair"}, {c.Sound, "sound"}} {
		if part.n > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", part.n, part.word))
		}
	}
	return strings.Join(parts, ", ")
}
