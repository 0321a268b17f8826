package packer

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// An outcome says why an item has no new stripe.
type outcome uint8

const (
	putOff outcome = iota + 1 // by MaxBytes, or by a dry run
	notCoded
	notRepacked
	forgiven // it failed, and another command has stored it since
)

// outcomes has the items that a Packer has dealt with, and that are not to be gathered again though they have no new stripe.
type outcomes struct {
	of map[mesh.ItemID]outcome
	// first has the first failures in words.
	first []failure
}

type failure struct {
	item mesh.ItemID
	archive.Problem
}

func (o *outcomes) has(id mesh.ItemID) bool { return o.of[id] != 0 }

func (o *outcomes) hasFailed(id mesh.ItemID) bool {
	return o.of[id] == notCoded || o.of[id] == notRepacked
}

// add takes those of a batch's items that it lacks. why is nil unless they have failed.
func (o *outcomes) add(b Batch, is outcome, why error) {
	for _, it := range b.Items {
		if o.has(it.ID) {
			continue
		}
		o.of[it.ID] = is
		if why == nil || len(o.first) == archive.MaxListed {
			continue
		}
		what := it.ID.String()
		if len(it.Paths) > 0 {
			what = it.Paths[0]
		}
		o.first = append(o.first, failure{it.ID, archive.Problem{What: what, Why: why.Error()}})
	}
}

// forgiveStored takes back the failures of the items that are as asked all the same, by the newest version that the mesh has.
func (o *outcomes) forgiveStored(a *archive.Archive) error {
	if len(o.first) == 0 {
		return nil
	}
	if err := a.Ready(); err != nil {
		return err
	}
	if err := a.HoldNewest(); err != nil {
		return err
	}
	coding := health.CodingOf(a.Version)
	for id, was := range o.of {
		if was != notCoded {
			continue
		}
		// An item that is not listed may be of an import that has lost a race, so it is not forgiven.
		if it, listed, err := a.Version.Item(id); err != nil {
			return err
		} else if listed && coding.IsCoded(it) {
			o.of[id] = forgiven
		}
	}
	o.first = slices.DeleteFunc(o.first, func(f failure) bool { return o.of[f.item] == forgiven })
	return nil
}

func (o *outcomes) failures() (failed archive.Listing[archive.Problem]) {
	for _, f := range o.first {
		failed.First = append(failed.First, f.Problem)
	}
	for id, is := range o.of {
		if is != notCoded && is != notRepacked {
			continue
		}
		if failed.Count++; len(failed.First) == 0 { // all that had words have been forgiven
			failed.First = append(failed.First, archive.Problem{What: id.String(), Why: "it has no new stripe; run the command again to see why"})
		}
	}
	return failed
}
