package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// sections returns a table with only some sections of a trusted verdict.
func (c *Client) sections(ctx context.Context, h *verdict.Header, names ...verdict.SectionName) (*verdict.Table, error) {
	return c.pool.Sections(ctx, h.Epoch, h.Root(), func(name verdict.SectionName) bool { return slices.Contains(names, name) })
}

// Findings returns the Findings of the verdict's Table, and downloads nothing else of it.
func (v *Verdict) Findings(ctx context.Context) ([]Finding, error) {
	table, err := v.client.sections(ctx, &v.head.Header, verdict.Placements, verdict.UnavailableSection)
	if err != nil {
		return nil, err
	}
	return verdict.FindFindings(table, nil)
}

// Passed returns the Passed of the verdict's Table, and downloads nothing else of it.
func (v *Verdict) Passed(ctx context.Context) ([]uint64, error) {
	table, err := v.client.sections(ctx, &v.head.Header, verdict.PassedSection)
	if err != nil {
		return nil, err
	}
	return table.PassedEpochs()
}

// ProviderWithKey returns the row of a provider that has a key and is not retired, or ErrNotFound.
// It downloads all rows only if no server's hint leads to such a one.
func (v *Verdict) ProviderWithKey(ctx context.Context, key keys.SignKey) (*Provider, error) {
	matches := func(row Provider) bool { return row.Key == key && row.Standing != Retired }
	if id := v.client.pool.SuggestProvider(ctx, key); id != nil {
		if row, err := v.Provider(ctx, *id); err == nil && matches(*row) {
			return row, nil
		}
	}
	table, err := v.client.sections(ctx, &v.head.Header, verdict.Providers)
	if err != nil {
		return nil, err
	}
	for _, value := range table.Section(verdict.Providers).All() {
		row, err := verdict.DecodeProviderRow(value)
		if err != nil {
			return nil, err
		}
		if matches(row) {
			return new(row), nil
		}
	}
	return nil, v.notFound(fmt.Sprintf("a provider with the key %x", key[:]))
}
