package client

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// Attempt is one provider's part in a read or a job.
type Attempt struct {
	Provider ProviderID `json:"provider"`
	Name     string     `json:"name"`
	Bytes    uint64     `json:"bytes"`           // that it delivered, verified
	Error    string     `json:"error,omitempty"` // why the client moved on
}

// Transfer says how an item was read.
type Transfer struct {
	Epoch    Epoch     `json:"epoch"` // of the verdict that routed it
	Size     uint64    `json:"size"`
	Attempts []Attempt `json:"attempts"`
}

// Get writes an item to w from the best holder that the latest verdict passes.
// Each byte is verified before it is written. If a holder fails, the next one
// goes on from there, and the one that failed is tried last for a while.
//
// After an error, w holds a correct prefix of the item.
func (c *Client) Get(ctx context.Context, id ItemID, w io.Writer) (*Transfer, error) {
	v, item, err := c.route(ctx, id)
	if err != nil {
		return nil, err
	}
	t := &Transfer{Epoch: v.Epoch, Size: item.Size, Attempts: []Attempt{}}
	if id == catalog.EmptyItem {
		return t, nil
	}
	var done uint64
	var failures []error
	for _, h := range c.ranked(item.Passing()) {
		p := h.Provider
		n, err := c.fetcher.Read(ctx, marked{w}, fetch.Source{URL: p.URL, Stock: p.Stock}, id, item.Size, done, item.Size-done)
		done += n
		t.Attempts = append(t.Attempts, attempt(&p, n, err))
		if err == nil {
			return t, nil
		}
		if errors.Is(err, errWrite) || ctx.Err() != nil {
			return t, err
		}
		if fetch.OutcomeOf(err).Failed() {
			c.remember(p.ID)
		}
		failures = append(failures, fmt.Errorf("%s: %w", p.Name, err))
	}
	if failures == nil {
		return t, fmt.Errorf("item %s has %w in verdict %d%s", id, ErrNoHolder, v.Epoch, statuses(item))
	}
	return t, fmt.Errorf("every passing holder of item %s failed:\n%w", id, errors.Join(failures...))
}

func (c *Client) route(ctx context.Context, id ItemID) (*Verdict, *Item, error) {
	v, err := c.recent(ctx)
	if err != nil {
		return nil, nil, err
	}
	item, err := v.Item(ctx, id)
	return v, item, err
}

func attempt(p *Provider, bytes uint64, err error) Attempt {
	a := Attempt{Provider: p.ID, Name: p.Name, Bytes: bytes}
	if err != nil {
		a.Error = err.Error()
	}
	return a
}

func statuses(item *Item) (text string) {
	for _, h := range item.Holders {
		text += fmt.Sprintf("; %s: %s", h.Provider.Name, h.Status)
	}
	return text
}

var errWrite = errors.New("writing the item")

// marked tells the caller's writer's errors from a provider's. No other holder
// can help with those.
type marked struct{ io.Writer }

func (m marked) Write(p []byte) (int, error) {
	n, err := m.Writer.Write(p)
	if err != nil {
		err = fmt.Errorf("%w: %w", errWrite, err)
	}
	return n, err
}
