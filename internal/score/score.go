// Package score turns an epoch's input set into its verdict: who passes, how far each
// auditor is trusted, scores and reward shares. docs/concepts/scoring.md gives the formulas.
//
// This package only picks the version of the rules that the epoch's charter names:
//
//	judge   rules 5 and later, as stages that the table in mesh/rules picks
//	v1to4   the earlier rules, frozen
//
// Both use epoch, which opens the input set; tally, which counts its reports; trust; and arith.
// Everything is integer arithmetic on one goroutine, so any processor gets the same root.
package score

import (
	"context"
	"errors"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/rules"
	"github.com/auditmesh/auditmesh/internal/score/arith"
	"github.com/auditmesh/auditmesh/internal/score/epoch"
	"github.com/auditmesh/auditmesh/internal/score/judge"
	"github.com/auditmesh/auditmesh/internal/score/tally"
	"github.com/auditmesh/auditmesh/internal/score/v1to4"
)

// NewestRules is the version of the scoring rules that new meshes get.
const NewestRules = rules.Newest

// ErrUnknownRules means that the epoch's charter names a version of the rules
// that only a newer build can compute.
var ErrUnknownRules = errors.New("unknown scoring rules")

// Supports reports whether this build can compute verdicts under a version.
func Supports(version uint64) bool { return rules.Known(version) }

func check(version uint64) error {
	if !Supports(version) {
		return fmt.Errorf("%w: version %d, and this build knows 1 to %d; upgrade it", ErrUnknownRules, version, rules.Last())
	}
	return nil
}

type (
	// Input is all that a verdict depends on.
	Input = epoch.Input
	// A Draft reads an epoch's batches as they arrive, so that little is left to do at cutoff.
	Draft = epoch.Draft
	// Tally counts challenges to one provider, and how many of them failed.
	Tally = tally.Tally
)

// Compute returns the verdict of an epoch. No valid input set makes it fail:
// an error means a version of the catalog that is missing or damaged, rules that
// this build does not know (ErrUnknownRules), or a set for another epoch.
func Compute(in Input) (*verdict.Table, error) { return ComputeUntil(context.Background(), in) }

// ComputeUntil is Compute, but gives up between its steps once ctx has ended. The
// set that was agreed then waits less for a wrong guess.
func ComputeUntil(ctx context.Context, in Input) (*verdict.Table, error) {
	t, err := compute(ctx, in)
	if err != nil {
		return nil, fmt.Errorf("computing verdict %d: %w", in.Set.Epoch, err)
	}
	return t, nil
}

func compute(ctx context.Context, in Input) (*verdict.Table, error) {
	e, err := epoch.Open(in)
	if err != nil {
		return nil, err
	}
	defer e.Close()
	if err := check(e.Charter.Params.Rules); err != nil {
		return nil, err
	}
	if !e.Charter.Rules().ScoredByJudge {
		return v1to4.Compute(ctx, e)
	}
	return judge.Compute(ctx, e)
}

// Settle is the part of Compute that decides claims and admissions. The charter's rules must be supported.
func Settle(in docket.Input) (*docket.Findings, error) {
	if !in.Charter.Rules().ScoredByJudge {
		return v1to4.Settle(in)
	}
	return judge.Settle(in)
}

// NewDraft returns an empty draft of the verdict after prev. It returns nil under
// rules 1 and 2, whose excuses depend on the whole input set.
func NewDraft(g *mesh.Genesis, prev *verdict.Table, catalogs epoch.Catalogs) (*Draft, error) {
	terms, err := epoch.VersionAt(catalogs, prev.Next.Catalog)
	if err != nil {
		return nil, err
	}
	version := terms.Charter().Params.Rules
	if err := check(version); err != nil || !rules.Of(version).ScoredByJudge && !v1to4.Versions[version].Waits {
		return nil, err
	}
	return epoch.NewDraft(g, prev, terms, catalogs)
}

// Speaks reports whether more than f of the n auditors reported on a row's provider,
// and if so whether that speaks for it. All versions of the rules answer alike.
func Speaks(row *verdict.ProviderRow, n int) (heard, forIt bool) { return v1to4.Speaks(row, n) }

// Harshest sums the auditors' tallies of one provider, without up to f of those that speak most for it.
func Harshest(tallies []Tally, f int) Tally { return tally.Harshest(tallies, f) }

// Apportion splits total in proportion to claims, as a verdict splits the reward.
func Apportion(total uint64, claims []uint64) []uint64 { return arith.Apportion(total, claims) }
