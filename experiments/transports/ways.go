//go:build linux

package main

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/datagram"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// ordinary is a client's read: a goroutine and a connection for each.
type ordinary struct {
	at      netip.AddrPort
	fetcher *fetch.Fetcher
	results chan result
}

type result struct {
	*challenge
	passed bool
}

func newOrdinary(at netip.AddrPort) *ordinary {
	return &ordinary{at, fetch.New(fetch.Config{Allow: fetch.Anywhere}), make(chan result, 1<<14)}
}

func (o *ordinary) begin(c *challenge) {
	go func() {
		from, r := fetch.Source{URL: fmt.Sprintf("http://%v/%d", o.at, c.provider)}, c.span()
		_, outcome, _ := o.fetcher.Within(patience-time.Since(c.began)).Challenge(context.Background(), from, c.item, c.size, r.Offset, r.Length)
		o.results <- result{c, outcome == mesh.Pass}
	}()
}

func (o *ordinary) poll(done func(*challenge, bool)) {
	for range len(o.results) {
		r := <-o.results
		done(r.challenge, r.passed)
	}
}

// datagrams turns to an ordinary read when nothing is heard.
type datagrams struct {
	*ordinary
	reader *datagram.Reader[*challenge]
	peers  []datagram.Peer
}

func newDatagrams(at netip.AddrPort) *datagrams {
	d := &datagrams{ordinary: newOrdinary(at), reader: datagram.NewReader[*challenge](nil)}
	for p := range *providers {
		d.peers = append(d.peers, datagram.Peer{Addr: at, Base: fmt.Append(nil, "/", p)})
	}
	return d
}

func (d *datagrams) begin(c *challenge) {
	check(d.reader.Begin(c.began, &datagram.Read[*challenge]{Peer: &d.peers[c.provider], Item: c.item, Size: c.size, Chunk: c.chunk, Patience: patience, Resends: 4, Note: c}))
}

func (d *datagrams) poll(done func(*challenge, bool)) {
	d.ordinary.poll(done)
	d.reader.Poll(time.Now(), func(read *datagram.Read[*challenge], event datagram.Event, _ []byte) {
		if event != datagram.Unheard {
			done(read.Note, event == datagram.Proved)
			return
		}
		d.reader.End(read)
		d.ordinary.begin(read.Note)
	})
}
