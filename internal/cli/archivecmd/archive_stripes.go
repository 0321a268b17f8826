package archivecmd

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/repack"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/cli/option"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// codingFlags are those of place that concern stripes.
type codingFlags struct {
	code     string
	convert  bool
	capacity uint64
	asked    packer.Request
}

func (f *codingFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.code, "code", "", "store new files in stripes of this `code`, such as 4-of-8; \"none\" for whole copies, or \"auto\" to go by the number of homes (default: the archive's, or auto)")
	cmd.Flags().BoolVar(&f.convert, "convert", false, "give stripes to the files that have only whole copies")
	cmd.Flags().Var((*option.ByteCount)(&f.capacity), "stripe-size", "pack at most this much into a stripe (default: 256 MiB for each data shard, or what half of the archive's free disk allows)")
}

// check reads the flags, before anything is signed.
func (f *codingFlags) check(cmd *cobra.Command, folder string, dryRun bool) (err error) {
	code, copies := cmd.Flags().Changed("code"), cmd.Flags().Changed("copies")
	switch {
	case folder != "" && !code && !copies && !f.convert:
		return exit.UsageError(errors.New("--folder needs --copies, --code or --convert"))
	case folder != "" && copies && dryRun:
		return exit.UsageError(errors.New("--folder with --copies cannot be a dry run"))
	case cmd.Flags().Changed("stripe-size") && f.capacity < packer.LeastCapacity:
		return exit.UsageError(fmt.Errorf("--stripe-size must be at least %s", humanize.IBytes(packer.LeastCapacity)))
	}
	f.asked = packer.Request{Convert: f.convert, PreferCopies: copies && !code && !f.convert && folder == ""}
	if code {
		coding, err := settings.ParseCoding(f.code)
		if err != nil {
			return exit.UsageError(fmt.Errorf("--code: %w", err))
		}
		f.asked.Coding = &coding
	}
	if folder != "" {
		f.asked.Folder, err = names.Absolute(folder)
	}
	return err
}

// place stores the names, the stripes and the whole copies.
func (f *codingFlags) place(cmd *cobra.Command, a *archive.Archive, copies int, how transfer.Copying) (*place.Copied, error) {
	p, err := packer.New(a, how)
	if err != nil {
		return nil, err
	}
	p.Capacity = f.capacity
	hadStripes := health.CodingOf(a.Version) != nil
	got, err := p.Place(cmd.Context(), copies, f.asked)
	if err == nil && f.convert && got.Stripes.Count > 0 && !how.DryRun {
		cmd.PrintErrln("The whole copies stay until their stripes have been audited, for about a day. 'repair' or the service then releases them.")
	}
	if err == nil && f.asked.Coding != nil && *f.asked.Coding == settings.WholeCopies && hadStripes {
		cmd.PrintErrln("The code is for files that have no stripe yet. Those that have one keep it; --copies with --folder gives them whole copies too.")
	}
	return got, err
}

// repair does what is most urgent first: copies and shards that are gone, then new stripes, and then whatever only frees room.
func (f *repairFlags) repair(ctx context.Context, a *archive.Archive, h *health.Health) (*place.Copied, error) {
	how := f.copies.Copying
	p, err := packer.New(a, how)
	if err != nil {
		return nil, err
	}
	how.Coded = p.Codes.Coded
	got, err := place.Repair(ctx, a, h, f.policy, how)
	if err == nil {
		err = f.rebuildStripes(ctx, a, got)
	}
	if err != nil {
		return nil, err
	}
	p.Budget = place.NewBudget(how.MaxBytes - min(how.MaxBytes, got.Bytes))
	var did repack.Report
	if _, err = p.Pack(ctx, func(visit func(catalog.Item) error) error { return a.Version.Items(visit) }); err == nil {
		did, err = repack.Tidy(ctx, a, p, how, nil)
	}
	p.Report().AddTo(got)
	if did.AddTo(got); did.NeedOperator > 0 {
		a.Warn(fmt.Sprintf("%d stripes are due to be repacked, which takes the main key or that of a service", did.NeedOperator))
	}
	return got, err
}

func printStripes(w io.Writer, s place.Striped, dryRun bool) {
	if s.Count > 0 {
		verb := "Packed"
		if dryRun {
			verb = "Would pack"
		}
		fmt.Fprintf(w, "%s %d items (%s) into %d stripes, with %s of uploads.\n", verb, s.Items, humanize.IBytes(s.Bytes), s.Count, humanize.IBytes(s.Uploaded))
	}
	if s.Whole > 0 {
		fmt.Fprintf(w, "%d items keep only whole copies, since they are served in place or their folders have no code.\n", s.Whole)
	}
	if s.Retired > 0 {
		fmt.Fprintf(w, "Took %d old stripes out of the catalog.\n", s.Retired)
	}
	if s.Waiting > 0 {
		fmt.Fprintf(w, "%d old stripes stay listed until the new ones have been audited; 'repair' or the service then takes them out.\n", s.Waiting)
	}
}
