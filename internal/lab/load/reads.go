package load

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func (c *crowd) get(ctx context.Context, u *user, _ *client.Verdict) error {
	return c.read(ctx, u, c.small(hot(c.Items)), time.Now())
}

// getAsNewClient reads as a first `auditmesh get` does: with no state, and no connections.
// It picks items evenly, so that every provider's standing is put to the test.
func (c *crowd) getAsNewClient(ctx context.Context, _ *user, _ *client.Verdict) error {
	dir, err := os.MkdirTemp(c.dataDir, "new-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	began := time.Now()
	cl, err := client.New(c.genesis, client.Options{StateDir: dir, Allow: c.Hosts.Allow})
	if err != nil {
		return err
	}
	defer cl.Close()
	return c.read(ctx, &user{Client: cl, number: record.NewClient}, c.small(rand.IntN(c.Items)), began)
}

// read gets item n, checks its bytes, and logs how the client routed it.
func (c *crowd) read(ctx context.Context, u *user, n int, began time.Time) error {
	got := &timedBuffer{began: began}
	transfer, err := u.Get(ctx, c.Content.ID(n), got)
	if want := c.Content.Bytes(n); !bytes.HasPrefix(want, got.data) || err == nil && len(got.data) != len(want) {
		c.misled(u, "item %d came back with other bytes", n)
	}
	if transfer == nil {
		return err
	}
	read := &record.Read{Began: began, FirstByte: got.firstByte, Holders: c.Holders(nil, n)}
	for _, attempt := range transfer.Attempts {
		read.Tried = append(read.Tried, attempt.Provider)
	}
	entry := record.Entry{Kind: record.Routed, Who: u.number, Epoch: transfer.Epoch, Read: read}
	if b := transfer.Bulletin; b != nil {
		entry.Bulletin = &record.Bulletin{Epoch: b.Epoch, Millis: uint64(b.Time.UnixMilli())}
		for _, e := range b.Entries {
			if e.Reason.Suspends() {
				read.Suspended = append(read.Suspended, e.Provider)
			}
		}
	}
	c.log.Add(entry)
	if err != nil && !c.anyServes(n, read.Holders, began) {
		return fmt.Errorf("the scenario has every holder fail: %w", err)
	}
	return err
}

// anyServes reports whether the scenario lets some holder of item n serve a client at a time.
func (c *crowd) anyServes(n int, holders []mesh.ProviderID, at time.Time) bool {
	size := c.Content.Size(n)
	return slices.ContainsFunc(holders, func(p mesh.ProviderID) bool {
		return c.React(world.Request{Provider: p, Item: c.Content.ID(n), Size: size, Range: content.Range{Length: size}, Time: at}).Refusal == ""
	})
}

// A timedBuffer notes when its first byte came.
type timedBuffer struct {
	began     time.Time
	firstByte time.Duration
	data      []byte
}

func (b *timedBuffer) Write(p []byte) (int, error) {
	if len(b.data) == 0 {
		b.firstByte = time.Since(b.began)
	}
	b.data = append(b.data, p...)
	return len(p), nil
}
