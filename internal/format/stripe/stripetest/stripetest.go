// Package stripetest encodes stripes in memory, for tests.
package stripetest

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
)

// Coded is a stripe with its shards' bytes.
type Coded struct {
	stripe.Stripe
	Entries []stripe.Entry
	Bytes   [][]byte
}

// Layout returns that of the i-th item given to Pack.
func (c Coded) Layout(i int) stripe.Layout { return stripe.Layout{c.Entries[i].Extent(c.ID())} }

// Bytes returns n random bytes that depend only on seed.
func Bytes(seed uint64, n int) []byte {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	data := make([]byte, n)
	_, _ = rand.NewChaCha8(key).Read(data)
	return data
}

// Pack encodes one stripe of some items.
func Pack(tb testing.TB, code stripe.Code, items ...[]byte) Coded {
	tb.Helper()
	contents := stripe.NewContents(code, 0)
	for _, data := range items {
		if !contents.Add(content.ID(data), uint64(len(data))) {
			tb.Fatalf("no room for an item of %d bytes", len(data))
		}
	}
	return encode(tb, contents, stored(tb, items...))
}

// Split encodes one item in stripes of a given capacity.
func Split(tb testing.TB, code stripe.Code, capacity uint64, data []byte) (all []Coded, l stripe.Layout) {
	tb.Helper()
	whole := stored(tb, data)
	for _, contents := range stripe.Split(code, capacity, content.ID(data), uint64(len(data))) {
		e := contents.Entries()[0]
		c := encode(tb, contents, whole[e.From:][:e.Length])
		all, l = append(all, c), append(l, e.Extent(c.ID()))
	}
	return all, l
}

func stored(tb testing.TB, items ...[]byte) []byte {
	tb.Helper()
	var all bytes.Buffer
	for _, data := range items {
		if err := stripe.WriteStored(&all, content.ID(data), uint64(len(data)), bytes.NewReader(data), nil); err != nil {
			tb.Fatal(err)
		}
	}
	return all.Bytes()
}

func encode(tb testing.TB, contents *stripe.Contents, stored []byte) Coded {
	tb.Helper()
	shards := make([]io.Writer, contents.Code().N)
	for i := range shards {
		shards[i] = new(bytes.Buffer)
	}
	e, err := stripe.NewEncoder(contents, shards)
	if err != nil {
		tb.Fatal(err)
	}
	_, _ = e.Write(stored) // Close returns the error
	c := Coded{Entries: contents.Entries()}
	if c.Stripe, err = e.Close(); err != nil {
		tb.Fatal(err)
	}
	for _, w := range shards {
		c.Bytes = append(c.Bytes, w.(*bytes.Buffer).Bytes())
	}
	return c
}
