package archivecmd

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/packer"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/repack"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A purge is what 'drop --now' and 'withdraw' do after the drop: it repacks the stripes that have the dropped bytes.
type purge struct {
	*nameKeeper
	// finish says how to go on after a failure.
	finish string
	items  map[mesh.ItemID]bool
	got    place.Copied
}

// run returns an error unless no listed stripe has the items' bytes any more.
func (p *purge) run(cmd *cobra.Command, a *archive.Archive, dropped ...mesh.ItemID) error {
	if p.items == nil {
		p.items = map[mesh.ItemID]bool{}
	}
	for _, id := range dropped {
		p.items[id] = true
	}
	if p.copies.Listed = p.archive.submitting(cmd, a); p.copies.Listed != nil && a.Signed {
		p.copies.Listed() // the drop does not wait for the uploads
	}
	p.copies.followVerdicts(cmd, a)
	packing, err := packer.New(a, p.copies.Copying)
	if err != nil {
		return err
	}
	did, err := repack.Purge(cmd.Context(), a, packing, p.copies.Copying, p.items)
	p.got = place.Copied{}
	packing.Report().AddTo(&p.got)
	did.AddTo(&p.got)
	switch {
	case err != nil:
		return fmt.Errorf("the items are dropped, but their stripes are not repacked; %s: %w", p.finish, err)
	case did.Left > did.Waiting || p.got.Failed.Count+p.got.Unfreed.Count > 0:
		return fmt.Errorf("%d stripes still have the dropped bytes; %s", did.Left, p.finish)
	case did.Left > 0:
		return exit.NegativeError(errors.New("the dropped bytes are in no new stripe, but the old ones stay listed until enough holders of the new ones have passed"))
	}
	return nil
}

func (p *purge) print(w io.Writer) {
	printProblems(w, "not repacked:", p.got.Failed)
	printProblems(w, "not freed:", p.got.Unfreed)
	printStripes(w, p.got.Stripes, false)
}
