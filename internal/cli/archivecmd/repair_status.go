package archivecmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/year"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

type copiesStatus struct {
	Epoch  mesh.Epoch `json:"epoch"`
	Copies int        `json:"copies"`
	// AsListed means that nobody has stated Copies, and that an item which lists more wants as many.
	AsListed bool               `json:"as_listed,omitempty"`
	Folders  place.FolderCopies `json:"folders,omitempty"`
	health.Counts
	// Moving counts, by provider, the copies that recorded moves have yet to release.
	Moving map[string]int `json:"moving,omitempty"`
	// Stuck has the items that cannot get a copy, or cannot move.
	Stuck archive.Listing[archive.Problem] `json:"stuck,omitzero"`
	// Unreadable has the items that cannot be read, and LastCopy those that cannot if one more holder goes down.
	Unreadable archive.Listing[itemCopies] `json:"no_good_copy"`
	LastCopy   archive.Listing[itemCopies] `json:"one_good_copy"`
	Stripes    *stripesStatus              `json:"stripes,omitempty"`
}

type itemCopies struct {
	ID     mesh.ItemID       `json:"id"`
	Size   uint64            `json:"size"`
	Copies map[string]string `json:"copies"` // the state of each, by provider
	// Stripes are those of its best layout.
	Stripes []stripe.ID `json:"stripes,omitempty"`
}

func (f *repairFlags) statusCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Count the items by their good copies, and list those that are down to one",
		Long: `A copy is good here if the latest verdict and bulletin have nothing against it, and the
archive has met no damage in it. It also sums up the stripes. Exits with 3 if an item or a
stripe cannot be read, as a file cannot that is imported and not yet placed, or could not
if one more holder went down.`,
		Example: "  auditmesh repair status",
		Args:    cobra.MatchAll(cobra.NoArgs, f.check),
		RunE: func(cmd *cobra.Command, _ []string) error {
			a, judge, err := f.judge(cmd, false)
			if err != nil {
				return err
			}
			s, err := statusOf(cmd.Context(), a, judge)
			if err == nil {
				err = display.Show(cmd, s, s.print)
			}
			if err == nil && s.Unreadable.Count+s.LastCopy.Count > 0 {
				err = exit.NegativeError(fmt.Errorf("%d items have no good copy, and %d are down to one or to a stripe with no shard to spare", s.Unreadable.Count, s.LastCopy.Count))
			} else if err == nil && s.Stripes != nil && s.Stripes.Unreadable+s.Stripes.AtRisk > 0 {
				err = exit.NegativeError(fmt.Errorf("%d stripes have too few shards that are served, and %d have none to spare", s.Stripes.Unreadable, s.Stripes.AtRisk))
			}
			return err
		},
	}
}

func statusOf(ctx context.Context, a *archive.Archive, judge *health.Judge) (*copiesStatus, error) {
	s, providers := &copiesStatus{Epoch: judge.Health.Epoch, Copies: judge.Policy.Copies, AsListed: judge.Policy.AsListed, Moving: map[string]int{}}, a.Version.Providers()
	s.Folders, _ = place.LoadFolderCopies(a) // a folder without the key cannot read them
	outlook, err := place.LookAhead(ctx, a, judge)
	if err == nil {
		err = outlook.EachMoving(func(p mesh.ProviderID, _ mesh.ItemID) { s.Moving[providers[p].Name]++ })
	}
	if err != nil {
		return nil, err
	}
	storage, err := place.StorageOf(a, judge)
	if err == nil {
		s.Stripes, err = statusOfStripes(storage)
	}
	if err != nil {
		return nil, err
	}
	var parts [catalog.Parts]struct {
		copiesStatus
		short archive.Listing[mesh.ItemID]
	}
	stripesSound := s.Stripes == nil || s.Stripes.LeastMargin > 0
	var counters errgroup.Group
	for i := range parts {
		counters.Go(func() error { return parts[i].count(a.Version, i, storage, stripesSound, &parts[i].short) })
	}
	err = counters.Wait()
	var short archive.Listing[mesh.ItemID]
	for i := range parts {
		s.Join(parts[i].Counts)
		s.Unreadable.Join(parts[i].Unreadable)
		s.LastCopy.Join(parts[i].LastCopy)
		short.Join(parts[i].short)
	}
	if err == nil {
		s.Stuck, err = outlook.Stuck(short.First)
	}

	return s, err
}

// count takes in the items of one part of a version, and lists in short those that need repair.
// If every stripe has a shard to spare, it looks up no layout of an item that has no copies.
func (s *copiesStatus) count(v *catalog.Version, part int, storage *health.Storage, stripesSound bool, short *archive.Listing[mesh.ItemID]) error {
	providers, judge := v.Providers(), storage.Judge
	return v.ItemsOfPart(part, func(it catalog.Item) error {
		coded := s.Coded
		good, counted := s.Count(judge, it)
		if s.ToRepair > int64(short.Count) {
			short.Add(it.ID)
		}
		if counted && good > 1 || !counted && (s.Coded == coded || stripesSound) {
			return nil
		}
		grade, err := storage.Of(it)
		if grade.Level >= health.Stored || grade.Margin > 0 || err != nil {
			return err
		}
		entry := itemCopies{ID: it.ID, Size: it.Size, Copies: map[string]string{}}
		for _, e := range grade.Layout {
			entry.Stripes = append(entry.Stripes, e.Stripe)
		}
		for _, c := range judge.AppendCopies(nil, it) {
			entry.Copies[providers[c.Provider].Name] = c.State.String()
		}
		if grade.Margin < 0 {
			s.Unreadable.Add(entry)
		} else {
			s.LastCopy.Add(entry)
		}
		return nil
	})
}

func (s *copiesStatus) print(w io.Writer) {
	fmt.Fprintf(w, "The archive wants %d copies of each item. By the verdict of epoch %d, %d items need repair.\n", s.Copies, s.Epoch, s.ToRepair)
	if s.AsListed {
		fmt.Fprintln(w, "Nobody has stated that number, so items that list more are judged by their own; 'repair --copies N' states it.")
	}
	for _, line := range slices.Concat(sortedLines(s.Folders, "The files in %q are to have %d."), sortedLines(s.Moving, "Provider %q is to give up %d more copies.")) {
		fmt.Fprintln(w, line)
	}
	printProblems(w, "stuck:", s.Stuck)
	fmt.Fprint(w, "\nGOOD COPIES\tITEMS\n")
	for good, items := range s.ByGood {
		fmt.Fprintf(w, "%s\t%d\n", s.Label(good), items)
	}
	if s.Unreadable.Count+s.LastCopy.Count > 0 {
		fmt.Fprint(w, "\nITEM\tSIZE\tCOPIES\n")
	}
	for _, list := range []archive.Listing[itemCopies]{s.Unreadable, s.LastCopy} {
		printFirst(w, list, func(it itemCopies) string {
			states := cmp.Or(strings.Join(sortedLines(it.Copies, "%s is %s"), "; "), "none is listed")
			if len(it.Stripes) > 0 {
				states += fmt.Sprintf("; it lies in stripe %s", it.Stripes[0])
			}
			if len(it.Stripes) > 1 {
				states += fmt.Sprintf(" and %d more", len(it.Stripes)-1)
			}
			return fmt.Sprintf("%s\t%s\t%s", it.ID, humanize.IBytes(it.Size), states)
		})
	}
	if s.Stripes != nil {
		s.Stripes.print(w, s.Coded)
	}
}

func sortedLines[V any](entries map[string]V, format string) (lines []string) {
	for key, value := range entries {
		lines = append(lines, fmt.Sprintf(format, key, value))
	}
	slices.Sort(lines)
	return lines
}

const (
	// Beyond so many providers, more of them hardly change what a year costs.
	mostSimulatedProviders = 2000
	// fewCloseCalls is below how many of them an estimate of losses is rough.
	fewCloseCalls = 10
)

func (f *repairFlags) riskCommand() *cobra.Command {
	s, code := year.Scenario{Volunteers: year.Messy}, ""
	cmd := &cobra.Command{
		Use:   "risk",
		Short: "Simulate a year of the archive's own settings",
		Long: `Runs the planner through a year of simulated volunteers, with the archive's number of
copies, patience, items and providers. --copies and --patience try other settings, and
store nothing. It assumes that the service runs, and that providers have room.

An archive with stripes gets the figures for its usual code, unless --copies is given.
Sleepers are then those that the service has seen, unless --sleeping is given.`,
		Example: "  auditmesh repair risk\n  auditmesh repair risk --copies 3 --leaving 0.1\n  auditmesh repair risk --code 32-of-84",
		Args:    cobra.MatchAll(cobra.NoArgs, f.check),
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.risk(cmd, s, code) },
	}
	cmd.Flags().Float64Var(&s.Volunteers.Leaving, "leaving", s.Volunteers.Leaving, "`share` of providers that leaves for good each month")
	cmd.Flags().Float64Var(&s.Volunteers.Sleeping, "sleeping", s.Volunteers.Sleeping, "`share` of providers that is off for eight hours each night")
	cmd.Flags().IntVar(&s.Items, "sample", 20_000, "`items` to simulate, or stripes, of which the default is 5000; each thousand takes about a second")
	cmd.Flags().StringVar(&code, "code", "", "simulate stripes of this `code`, such as 32-of-80")
	return cmd
}

func (f *repairFlags) risk(cmd *cobra.Command, s year.Scenario, asked string) error {
	isShare := func(x float64) bool { return x >= 0 && x <= 1 }
	if !isShare(s.Volunteers.Leaving) || !isShare(s.Volunteers.Sleeping) || s.Items < 1 || s.Items > 50_000_000 {
		return exit.UsageError(errors.New("--leaving and --sleeping must be from 0 to 1, and --sample from 1 to 50,000,000"))
	}
	code, err := stripe.ParseCode(asked)
	if asked != "" && (err != nil || f.policy.Copies > 0) {
		return exit.UsageError(cmp.Or(err, errors.New("give --code or --copies, and not both")))
	}
	a, err := f.archive.open(cmd)
	if err == nil && asked == "" && f.policy.Copies == 0 {
		code, err = usualCode(a)
	}
	if err != nil {
		return err
	}
	own, err := place.PolicyToJudge(a, f.policy)
	if err != nil {
		return err
	}
	stored, err := settings.Read(a.Version)
	if err != nil {
		return err
	}
	s.Policy = health.Policy{Copies: cmp.Or(f.policy.Copies, own.Copies, place.DefaultCopies), Patience: cmp.Or(own.Patience, stored.Patience)}
	for _, p := range a.Version.Providers() {
		if !p.Retired && s.Providers < mostSimulatedProviders {
			s.Providers++
		}
	}
	if code != (stripe.Code{}) {
		return riskOfStripes(cmd, a, s, code)
	}
	if s.Providers < s.Policy.Copies {
		return fmt.Errorf("%d providers cannot hold %d copies of an item", s.Providers, s.Policy.Copies)
	}
	out, err := year.Run(cmd.Context(), s)
	if err != nil {
		return err
	}
	items := a.Totals().Items
	result := map[string]any{"items": items, "copies": s.Policy.Copies, "sample": s.Items, "volunteers": s.Volunteers, "outcome": out, "items_lost": out.Lost * float64(items)}
	return display.Show(cmd, result, func(w io.Writer) {
		fmt.Fprintf(w, "A simulated year with %d copies, if %.3g%% of providers leave each month and %.3g%% sleep at night:\n\n", s.Policy.Copies, 100*s.Volunteers.Leaving, 100*s.Volunteers.Sleeping)
		fmt.Fprintf(w, "items lost, expected\t%.2g of %d\n", out.Lost*float64(items), items)
		fmt.Fprintf(w, "copied each month\t%.1f%% of the wanted copies\n", 100*out.Traffic)
		fmt.Fprintf(w, "space at the end\t%.2f copies of each item\n", out.Space)
		fmt.Fprintf(w, "an item is unreadable for\t%.2g hours\n", out.UnreadableHours)
		if out.CloseCalls < fewCloseCalls && s.Policy.Copies > 1 {
			fmt.Fprintf(w, "\n%d of the %d simulated items came down to one copy. With so few, the losses are rough, and may be too low. A larger --sample helps.\n", out.CloseCalls, s.Items)
		}
	})
}
