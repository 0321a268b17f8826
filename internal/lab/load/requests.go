package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// traffic is one kind of request. Each checks its answer against the world.
type traffic struct {
	perSecond float64
	surges    bool
	request   func(context.Context, *user, *client.Verdict) error
}

func (c *crowd) traffic() map[string]traffic {
	return map[string]traffic{
		"row":  {c.Clients.LookupsPerSecond / 2, false, c.lookUpProvider},
		"item": {c.Clients.LookupsPerSecond / 2, false, c.lookUpItem},
		"get":  {c.Clients.ReadsPerSecond, false, c.get},
		"new":  {c.Clients.NewPerSecond, false, c.getAsNewClient},
		"job":  {float64(c.Clients.JobsPerEpoch) / c.Epoch.Seconds(), true, c.runJob},
	}
}

// hot picks below n, with each power of ten getting an equal share.
func hot(n int) int { return int(math.Pow(float64(n+1), rand.Float64())) - 1 }

func (c *crowd) misled(u *user, format string, args ...any) {
	c.log.Add(record.Entry{Kind: record.Misled, Who: u.number, Note: fmt.Sprintf(format, args...)})
}

func (c *crowd) lookUpProvider(ctx context.Context, u *user, v *client.Verdict) error {
	p := mesh.ProviderID(hot(c.Founders))
	row, err := v.Provider(ctx, p)
	if err == nil || errors.Is(err, client.ErrNotFound) {
		c.checkRow(u, v, p, row)
	}
	return err
}

func (c *crowd) checkRow(u *user, v *client.Verdict, p mesh.ProviderID, row *client.Provider) {
	if row == nil || row.Name != world.ProviderName(p) || row.URL != c.ProviderURL(p) {
		c.misled(u, "epoch %d: provider %d is absent or has another's row", v.Epoch, p)
	}
}

func (c *crowd) lookUpItem(ctx context.Context, u *user, v *client.Verdict) error {
	if c.Stripes > 0 {
		return c.lookUpCoded(ctx, u, v)
	}
	n := hot(c.Items)
	item, err := v.Item(ctx, c.Content.ID(n))
	if errors.Is(err, client.ErrNotFound) {
		c.misled(u, "epoch %d: item %d is absent", v.Epoch, n)
	}
	if err != nil {
		return err
	}
	var got []mesh.ProviderID
	for _, h := range item.Holders {
		got = append(got, h.Provider.ID)
	}
	all := c.Holders(nil, n)
	founders := slices.DeleteFunc(slices.Clone(all), func(p mesh.ProviderID) bool { return int(p) >= c.Founders })
	if item.Size != c.Content.Size(n) || !slices.Equal(got, all) && !slices.Equal(got, founders) {
		c.misled(u, "epoch %d: item %d has size %d and holders %v", v.Epoch, n, item.Size, got)
	}
	return nil
}

// lookUpCoded proves where an item lies in its stripe, and who holds the shards.
func (c *crowd) lookUpCoded(ctx context.Context, u *user, v *client.Verdict) error {
	n := hot(c.CodedItems())
	want, _ := c.Coded(n)
	item, err := v.Item(ctx, want.ID)
	if errors.Is(err, client.ErrNotFound) || err == nil && (item.Size != want.Size || len(item.Layouts) != 1) {
		c.misled(u, "epoch %d: coded item %d is absent, or has another size or no layout", v.Epoch, n)
	}
	return err
}

// small returns the first item from n on that is not large.
func (c *crowd) small(n int) int {
	for range c.Items {
		if !c.Content.Large(n) {
			break
		}
		n = (n + 1) % c.Items
	}
	return n
}

// jobInput finds an item that a well-behaved runner of jobs holds, or now and
// then one that a cheat holds, since a few cheats would otherwise get no work.
func (c *crowd) jobInput() (n int) {
	wanted := func(p mesh.ProviderID) bool { return c.RunsJobs(p) && len(c.Conduct(p)) == 0 && int(p) < c.Founders }
	if len(c.ActsOf(scenario.WrongJobs)) > 0 && rand.IntN(4) == 0 {
		wanted = func(p mesh.ProviderID) bool { return c.Does(p, scenario.WrongJobs) }
	}
	var holders []mesh.ProviderID
	for range 100_000 {
		n = c.small(rand.IntN(c.Items))
		if holders = c.Holders(holders[:0], n); slices.ContainsFunc(holders, wanted) {
			break
		}
	}
	return n
}

func (c *crowd) runJob(ctx context.Context, u *user, _ *client.Verdict) error {
	n := c.jobInput()
	run, err := u.Run(ctx, world.ClientKey(), client.Job{Module: job.WordCount, Input: c.Content.ID(n)})
	if err != nil {
		return err
	}
	want, err := c.sandbox.Run(ctx, c.params, run.Record.Job, job.WordCount, bytes.NewReader(c.Content.Bytes(n)))
	if err != nil {
		return err
	}
	done := record.Entry{Kind: record.JobDone, Who: u.number, Epoch: run.Record.Due, Provider: run.Record.Provider, Hash: run.Record.ID()}
	if want.Digest() != run.Result.Digest() {
		done.Note = "wrong"
		if !c.Does(done.Provider, scenario.WrongJobs) {
			c.misled(u, "provider %d, which does not cheat, gave a wrong result", done.Provider)
		}
	}
	c.log.Add(done)
	return nil
}
