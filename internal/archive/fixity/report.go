// Package fixity makes the report that a preservation audit asks for: each file's checksums, who
// holds it, how much more can be lost, when it was last read whole, and how often it was repaired.
package fixity

import (
	"cmp"
	"context"
	"fmt"

	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/plan"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A Row is the report on one file.
type Row struct {
	Path      string      `json:"path"`
	ExactPath []byte      `json:"path_bytes,omitempty"`
	Size      uint64      `json:"size"`
	BLAKE3    mesh.ItemID `json:"blake3"`
	SHA256    mesh.Hash   `json:"sha256,omitzero"`
	Deposited string      `json:"deposited_checksum,omitempty"`
	// Encrypted is the item of a private file.
	Encrypted mesh.ItemID `json:"encrypted_item,omitzero"`
	Imported  time.Time   `json:"imported,omitzero"`
	// Earlier marks a version that was replaced or deleted.
	Earlier bool `json:"earlier,omitempty"`
	Storage
	// LastCheck is nil unless this folder of the archive has read the file whole.
	LastCheck *Check `json:"last_whole_check,omitempty"`
	Repairs
}

// Storage says where an item is, by the newest catalog and the latest verdict.
type Storage struct {
	// Copies has each holder of a whole copy with its state, and Stripes the stripes of the layout with the best margin.
	Copies  []Copy      `json:"copies,omitempty"`
	Stripes []stripe.ID `json:"stripes,omitempty"`
	Code    stripe.Code `json:"code,omitzero"`
	// Holders counts the providers of those, and Served the ones against which nothing is known.
	Holders int `json:"holders"`
	Served  int `json:"served"`
	// Margin is how many more of them may fail before the item cannot be read. It is negative if it cannot.
	Margin int `json:"margin"`
}

// A Copy is one whole copy.
type Copy struct {
	Provider mesh.ProviderID `json:"provider"`
	Name     string          `json:"name"`
	State    string          `json:"state"`
}

// IsSound reports whether the file can be read, and no check has found damage that is still there.
func (r Row) IsSound() bool { return r.Margin >= 0 && (r.LastCheck == nil || r.LastCheck.Failed == "") }

// Report visits a row for each of some files. The verdict's word on copies is h.
func Report(ctx context.Context, a *archive.Archive, h *health.Health, files []names.File, visit func(Row) error) error {
	s, err := newSurvey(a, h)
	if err != nil {
		return err
	}
	stored := map[mesh.ItemID]Storage{}
	for _, f := range files {
		if stored[f.Item()], err = s.storageOf(f.Item()); cmp.Or(err, ctx.Err()) != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
	repairs, err := s.countRepairs(ctx, stored)
	if err != nil {
		return err
	}
	checks, err := lastChecks(a, func(id mesh.ItemID) bool { _, wanted := stored[id]; return wanted })
	if err != nil {
		return err
	}
	for _, f := range files {
		row := Row{
			Path: f.Path, ExactPath: names.Exact(f.Path), Size: f.Size, BLAKE3: f.ID, SHA256: f.SHA256, Deposited: f.Deposited, Encrypted: f.Encrypted.Item,
			Earlier: f.Earlier || f.Deleted != 0, Storage: stored[f.Item()], LastCheck: checks[f.Item()], Repairs: repairs[f.Item()],
		}
		if f.Imported != 0 {
			row.Imported = time.Unix(0, f.Imported).UTC().Truncate(time.Second)
		}
		if err := visit(row); err != nil {
			return err
		}
	}
	return nil
}

// A survey judges items, and each stripe only once.
type survey struct {
	archive *archive.Archive
	storage *health.Storage
	stripes map[stripe.ID]stripeState
}

type stripeState struct {
	record  stripe.Stripe
	holders []mesh.ProviderID
	served  []mesh.ProviderID
}

func newSurvey(a *archive.Archive, h *health.Health) (*survey, error) {
	policy, err := place.PolicyToJudge(a, health.Policy{})
	if err != nil {
		return nil, err
	}
	storage, err := place.StorageOf(a, place.WithOwnKnowledge(a, h).Judge(policy))
	return &survey{archive: a, storage: storage, stripes: map[stripe.ID]stripeState{}}, err
}

func isServed(c plan.Copy) bool { return c.State <= plan.Unverified }

func (s *survey) storageOf(id mesh.ItemID) (got Storage, err error) {
	it, _, err := s.archive.Version.Item(id)
	if err != nil {
		return got, err
	}
	var holders, served []mesh.ProviderID
	for _, c := range s.storage.Judge.AppendCopies(nil, it) {
		got.Copies = append(got.Copies, Copy{c.Provider, s.archive.Version.Providers()[c.Provider].Name, c.State.String()})
		if holders = append(holders, c.Provider); isServed(c) {
			served = append(served, c.Provider)
		}
	}
	grade, err := s.storage.Of(it)
	got.Margin = grade.Margin
	if id == catalog.EmptyItem { // which takes no holder to read
		got.Margin = max(len(served)-1, 0)
	}
	for _, extent := range grade.Layout {
		state, err := s.stateOf(extent.Stripe)
		if err != nil {
			return got, err
		}
		got.Stripes, got.Code = append(got.Stripes, extent.Stripe), state.record.Code
		holders, served = append(holders, state.holders...), append(served, state.served...)

	}
	got.Stripes, got.Holders, got.Served = slices.Compact(got.Stripes), countDistinct(holders), countDistinct(served)
	return got, err
}

func countDistinct(providers []mesh.ProviderID) int {
	slices.Sort(providers)
	return len(slices.Compact(providers))
}

func (s *survey) stateOf(id stripe.ID) (stripeState, error) {
	if known, ok := s.stripes[id]; ok {
		return known, nil
	}
	st, err := s.storage.Stripes.Get(id)
	if st == nil || err != nil {
		return stripeState{}, cmp.Or(err, fmt.Errorf("stripe %s is not listed", id))
	}
	s.stripes[id] = stripeState{st.Record, st.Holders(func(plan.Copy) bool { return true }), st.Holders(isServed)}
	return s.stripes[id], nil
}
