package demo

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/job/sandbox"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// maxVerdicts is how many verdicts the demo waits for one that is not thin, and shows the damage.
const maxVerdicts = 4

func (d *demo) nextVerdict() (*client.Verdict, error) {
	ctx, cancel := context.WithTimeout(d.ctx, patience)
	defer cancel()
	v, err := d.client.Next(ctx, d.summary.Epoch)
	if err == nil {
		d.summary.Epoch, d.summary.Root = v.Epoch, v.Root
	}
	return v, err
}

// showAt shows commands about the verdict that the demo last waited for.
func (d *demo) showAt(commands ...[]string) error {
	for _, args := range commands {
		if err := d.show(append(args, "--epoch", fmt.Sprint(d.summary.Epoch))...); err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) firstVerdict() error {
	d.heading("Wait for the first verdict")
	if _, err := d.nextVerdict(); err != nil {
		return err
	}
	return d.showAt([]string{"show", "providers"})
}

func (d *demo) secondVerdict() error {
	d.heading("Wait for a verdict that shows it")
	s, failed, thin := &d.summary, false, false
	for i := 0; i < maxVerdicts && (!failed || !s.LossFound || thin); i++ {
		v, err := d.nextVerdict()
		if err != nil {
			return err
		}
		item, err := v.Item(d.ctx, s.Item)
		if err != nil {
			return err
		}
		thin = v.Thin
		failed = slices.ContainsFunc(item.Holders, func(h client.Holder) bool { return h.Provider.Name == s.Emptied && h.Provider.Standing.Failed() })
		s.LossFound = slices.ContainsFunc(item.Holders, func(h client.Holder) bool {
			return h.Provider.Name == s.Corrupted && slices.Contains([]client.CopyStatus{client.CopyLost, client.CopyUnavailable, client.CopyProviderFailed}, h.Status)
		})
	}
	err := d.showAt([]string{"verdict"}, []string{"show", "providers"}, []string{"show", "item", s.Item.String()}, []string{"show", "auditors"})
	if err == nil && !failed {
		return fmt.Errorf("%s has lost everything, and %d verdicts have not failed it", s.Emptied, maxVerdicts)
	}
	if thin {
		d.say("\nThis machine is too busy for epochs of %v. An auditor counts no read while it runs late, so standings are unverified.", epoch)
	}
	if !s.LossFound {
		d.say("\nNo challenge has met the corrupted copy yet: it is one of very many. Readers check every byte, so it cannot mislead them.")
	}
	return err
}

// use reads the damaged item, runs a job and recomputes the verdict.
func (d *demo) use() error {
	d.heading("Read the damaged item and run a job, by the verdict")
	if err := d.show("get", d.summary.Item.String(), "-o", "copy"); err != nil {
		return err
	}
	if err := d.runJob(); err != nil {
		return err
	}
	d.heading("Recompute the verdict, as an outsider")
	return d.showAt([]string{"verify"})
}

func (d *demo) runJob() error {
	if err := sandbox.Available(); err != nil {
		d.say("\nNo job is run: %v.", err)
		return nil
	}
	limit := mesh.DefaultParams().JobInputBytes
	fits := slices.DeleteFunc(slices.Clone(d.files), func(f names.File) bool { return f.Size == 0 || f.Size > limit })
	if len(fits) == 0 {
		d.say("\nNo job is run: every file is over the limit of %d bytes for a job's input.", limit)
		return nil
	}
	input := fits[max(0, slices.IndexFunc(fits, func(f names.File) bool { return f.ID == d.summary.Item }))]
	if err := os.WriteFile(filepath.Join(d.dir, "wordcount.wasm"), job.WordCount, 0o600); err != nil {
		return err
	}
	d.say("\nThe job counts the lines, words and bytes of %q.", filepath.Base(input.Path))
	return d.show("job", "run", "wordcount.wasm", input.ID.String())
}
