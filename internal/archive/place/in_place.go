package place

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/access/inplace"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A daemon's capacity leaves out the files that it has hashed and serves in place. The archive asks it which those are.
// A daemon that overstates them only gets uploads that it refuses, or keeps copies that it asked to be rid of.

const (
	// inPlaceFile has each daemon's last answer, for the commands that ask nothing. inPlaceList names the items.
	inPlaceFile = "hashed.json"
	// inPlacePatience is the time for one answer, for which a bucket must be listed.
	inPlacePatience = 10 * time.Second
)

func inPlaceList(p mesh.ProviderID) string { return fmt.Sprintf("hashed-%d.json", p) }

// An inPlaceAnswer is what came of asking one daemon.
type inPlaceAnswer struct {
	Asked   time.Time `json:"asked"`
	Failure string    `json:"failure,omitempty"`
	// Capacity and Inventory, the change of the newest one, are as of the last time that it was asked.
	Capacity  uint64 `json:"capacity"`
	Inventory uint64 `json:"inventory"`
	// Current says that it has answered since that inventory.
	Current bool `json:"current,omitempty"`
	// Bytes are those that it serves in place, of what it had Held at its LastRelease.
	Bytes       uint64           `json:"bytes,omitempty"`
	Held        catalog.Holdings `json:"held"`
	LastRelease uint64           `json:"last_release,omitempty"`
}

// inPlace is what daemons have said that they serve in place.
type inPlace struct {
	archive   *archive.Archive
	inventory uint64 // the change of the newest one
	answers   map[mesh.ProviderID]inPlaceAnswer
}

// findInPlace reads the last answers, and leaves out the copies that have been released since.
func findInPlace(a *archive.Archive, readOnly bool) (*inPlace, error) {
	inventories, err := settings.Inventories(a.Version)
	if err != nil {
		return nil, err
	}
	s := &inPlace{archive: a, inventory: slices.Max(slices.AppendSeq([]uint64{0}, maps.Keys(inventories)))}
	if s.answers = inPlaceNote.read(a, inPlaceFile); s.answers == nil { // the next answers mend a damaged note
		s.answers = map[mesh.ProviderID]inPlaceAnswer{}
	}
	maps.DeleteFunc(s.answers, func(p mesh.ProviderID, _ inPlaceAnswer) bool { return int(p) >= len(a.Version.Providers()) })
	changed := false
	for p, answer := range s.answers {
		if answer.Bytes == 0 {
			continue
		}
		held, err := a.Version.Holdings(p, catalog.Eventually)
		if err != nil {
			return nil, err
		} else if held == answer.Held && a.Version.LastRelease(p) == answer.LastRelease {
			continue
		}
		if ids, known := s.items(p); known {
			if err := s.count(p, ids, readOnly); err != nil {
				return nil, err
			}
		}
		changed = true
	}
	if changed && !readOnly {
		_ = a.WriteNote(inPlaceFile, s.answers) // without it they are counted again
	}
	return s, nil
}

// count takes up those of some items that a provider still holds, as the ones that it serves in place.
func (s *inPlace) count(p mesh.ProviderID, ids []mesh.ItemID, readOnly bool) error {
	v, answer := s.archive.Version, s.answers[p]
	var still []mesh.ItemID
	answer.Bytes, answer.LastRelease = 0, v.LastRelease(p)
	errFind := v.Find(ids, func(_ int, it catalog.Item) {
		if _, holds := it.Holder(p); holds {
			still, answer.Bytes = append(still, it.ID), answer.Bytes+it.Size
		}
	})
	held, err := v.Holdings(p, catalog.Eventually)
	answer.Held = held
	s.answers[p] = answer
	if err = cmp.Or(errFind, err); err != nil || readOnly || answer.Bytes == 0 {
		return err
	}
	return s.archive.WriteNote(inPlaceList(p), health.Distinct(still))
}

// used returns how many of the bytes that a provider holds count against its capacity.
func (s *inPlace) used(p mesh.ProviderID, held catalog.Holdings) uint64 {
	return held.Bytes - min(s.answers[p].Bytes, held.Bytes)
}

// items returns the sorted items that a provider serves in place. An answer whose list is lost is forgotten.
func (s *inPlace) items(p mesh.ProviderID) (ids []mesh.ItemID, known bool) {
	if s.answers[p].Bytes == 0 {
		return nil, true
	}
	if known, _ = s.archive.ReadNote(inPlaceList(p), &ids); !known {
		delete(s.answers, p)
	}
	return ids, known
}

// doubt says why a provider may serve more copies in place than are known, or returns "".
func (s *inPlace) doubt(p mesh.ProviderID) string {
	if answer := s.answers[p]; !answer.Current || answer.Inventory != s.inventory {
		return cmp.Or(answer.Failure, "the next repair asks it")
	}
	return ""
}

// due reports whether a daemon is to be asked. That is needed once it seems to be over its capacity.
// In a small catalog it is also done for the sake of the room that hashed data leaves.
func (s *inPlace) due(p catalog.Provider, held catalog.Holdings, now time.Time) bool {
	if held.Bytes <= p.Capacity && (held.Bytes == 0 || s.inventory == 0 || s.archive.Version.Totals().Items > smallCatalog) {
		return false
	}
	if s.used(p.ID, held) > p.Capacity {
		s.items(p.ID) // a shrink needs the list
	}
	last := s.answers[p.ID]
	age := now.Sub(last.Asked).Abs()
	return age > storeAnswerLasts || last.Failure != "" && age > storeSilenceLasts || last.Capacity != p.Capacity || last.Inventory != s.inventory
}

// askInPlace asks the daemons that are due, except those that the verdict has failed.
func (c *copier) askInPlace(ctx context.Context) error {
	if c.DryRun || c.uploader.Secret == nil {
		return nil
	}
	a, h, now := c.archive, c.health.Load(), c.archive.Now()
	s, err := findInPlace(a, false)
	if err != nil {
		return err
	}
	questions := map[mesh.ProviderID][]mesh.ItemID{}
	for _, p := range c.known {
		if p.Retired || p.Kind != catalog.Daemon || p.Capacity == 0 || !h.Usable(p.ID) && !h.Untested(p.ID) {
			continue
		}
		held, err := a.Version.Holdings(p.ID, catalog.Eventually)
		if err == nil && s.due(p, held, now) {
			err = a.Version.HeldBy(p.ID, func(one catalog.Placement) error { questions[p.ID] = append(questions[p.ID], one.Item); return nil })
		}
		if err != nil {
			return err
		}
	}
	if len(questions) == 0 {
		return nil
	}
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(lookupsAtOnce)
	began := time.Now()
	for id, items := range questions {
		if time.Since(began) > allLookupsTime {
			break // the next pass asks the rest
		}
		asking.Go(func() error {
			linked, failure := c.askOneInPlace(ctx, c.known[id], items)
			mu.Lock()
			defer mu.Unlock()
			return s.take(c.known[id], now, linked, failure)
		})
	}
	if err := cmp.Or(asking.Wait(), ctx.Err()); err != nil {
		return err
	}
	return a.WriteNote(inPlaceFile, s.answers)
}

func (c *copier) askOneInPlace(ctx context.Context, p catalog.Provider, items []mesh.ItemID) (linked []mesh.ItemID, _ error) {
	for some := range slices.Chunk(health.Distinct(items), inplace.MaxItems) {
		brief, cancel := context.WithTimeout(ctx, min(inPlacePatience, c.stall()))
		found, err := inplace.Ask(brief, c.uploader, p.URL, p.Key, some)
		cancel()
		if err != nil {
			return nil, err
		}
		linked = append(linked, found...)
	}
	return linked, nil
}

// take notes what came of asking a daemon. If it gave no answer, its last one stands.
func (s *inPlace) take(p catalog.Provider, now time.Time, linked []mesh.ItemID, failure error) error {
	answer := s.answers[p.ID]
	answer.Current = failure == nil || s.doubt(p.ID) == ""
	answer.Asked, answer.Capacity, answer.Inventory, answer.Failure = now, p.Capacity, s.inventory, ""
	if failure != nil {
		answer.Failure = failure.Error()
	}
	if s.answers[p.ID] = answer; failure != nil {
		return nil
	}
	return s.count(p.ID, linked, false)
}
