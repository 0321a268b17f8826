package client

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/score"
)

// ErrMismatch means that a quorum signed a verdict that does not follow from
// its inputs.
var ErrMismatch = errors.New("the verdict does not follow from its inputs")

// Verification is the result of recomputing a verdict.
type Verification struct {
	Summary
	Recomputed   Hash   `json:"recomputed"`
	Match        bool   `json:"match"`
	Batches      int    `json:"batches"`
	Forks        int    `json:"forks"` // auditors proved to have signed two versions of a slot
	Observations uint64 `json:"observations"`
	// Differences names the sections that differ, or "header".
	Differences []string `json:"differences,omitempty"`
	// Inputs is what the verdict was recomputed from. It takes many megabytes.
	Inputs *InputSet `json:"-"`
}

// InputSet is the auditors' signed reports for one epoch.
type InputSet = inputs.Set

// Verify recomputes the verdict as an outsider: from the input set, every
// signature in which it checks, the catalog and the verdict before. It
// downloads whatever part of the catalog it lacks. If the roots differ, it
// returns the Verification and ErrMismatch.
func (v *Verdict) Verify(ctx context.Context) (*Verification, error) {
	prev, set, err := v.sources(ctx)
	if err != nil {
		return nil, err
	}
	want := prev.After.Catalog
	if set.Adopt.Seq > want.Seq {
		want = set.Adopt
	}
	var table *verdict.Table
	err = v.client.withCatalog(ctx, want, func(store *catalog.Store) (err error) {
		table, err = score.Compute(score.Input{Genesis: v.client.genesis, Prev: prev, Set: set, Catalogs: store})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("recomputing verdict %d: %w", v.Epoch, err)
	}
	result := &Verification{Summary: v.Summary, Inputs: set, Recomputed: table.Root(), Batches: len(set.Batches), Forks: len(set.Forks), Observations: set.Observations()}
	if result.Match = result.Recomputed == v.head.Certificate.Root; !result.Match {
		result.Differences = differences(&v.head.Header, &table.Header)
		return result, fmt.Errorf("epoch %d: %w", v.Epoch, ErrMismatch)
	}
	return result, nil
}

// sources fetches the verdict before, and the input set.
func (v *Verdict) sources(ctx context.Context) (prev *verdict.Table, set *inputs.Set, err error) {
	c := v.client
	downloads, ctx := errgroup.WithContext(ctx)
	downloads.Go(func() (err error) {
		set, err = c.pool.Inputs(ctx, &v.head.Header, v.charter)
		return err
	})
	if v.head.Epoch == c.genesis.Schedule.First {
		prev = verdict.Origin(c.genesis)
	} else {
		downloads.Go(func() (err error) {
			prev, err = c.pool.Table(ctx, v.head.Epoch-1, v.head.Prev)
			return err
		})
	}
	err = downloads.Wait()
	return prev, set, err
}

func differences(signed, computed *verdict.Header) (names []string) {
	for _, s := range signed.Sections {
		if computed.Commitment(s.Name) != s.Commitment {
			names = append(names, string(s.Name))
		}
	}
	for _, s := range computed.Sections {
		if signed.Commitment(s.Name).Count == 0 {
			names = append(names, string(s.Name))
		}
	}
	if names == nil {
		return []string{"header"}
	}
	return names
}
