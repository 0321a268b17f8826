// Package farm hosts thousands of simulated providers in one process. They
// speak the real protocol on real sockets, and log every refusal.
package farm

import (
	"context"
	"encoding/binary"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge/sandbox"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

type farm struct {
	*world.World
	meshID  mesh.Hash
	params  mesh.Params
	numbers map[uint64]uint32 // by the first bytes of the ID
	sandbox *sandbox.Sandbox
	ledger  *ledger
}

// Run serves the providers of farm number index until ctx ends.
func Run(ctx context.Context, w *world.World, g *mesh.Genesis, index int, log *record.Log) error {
	f := &farm{World: w, meshID: g.ID(), params: g.Charter.Params, sandbox: sandbox.New(sandbox.Native), ledger: newLedger(w, index, log)}
	f.numbers = make(map[uint64]uint32, w.Items)
	for _, item := range w.Numbers() {
		f.numbers[binary.LittleEndian.Uint64(item.ID[:])] = item.N
	}
	var keeping sync.WaitGroup
	defer keeping.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	keeping.Go(func() { f.ledger.keep(ctx) })
	return f.serve(ctx, w.Farm(index))
}

// patience is longer than any caller waits.
func (f *farm) patience() time.Duration { return f.params.AnswerTime() + time.Second }

// provider splits a request's target into whom it is for, and the rest.
func (f *farm) provider(target string) (p mesh.ProviderID, rest string, ok bool) {
	target = strings.TrimPrefix(target, "/")
	name, _, _ := strings.Cut(target, "/")
	number, err := strconv.Atoi(name)
	return mesh.ProviderID(number), target[len(name):], err == nil && number >= 0 && number < f.Providers
}

// read appends to b the answer to a GET of target, and says when to send it and
// hang up. The answer may be empty.
func (f *farm) read(b []byte, target string, door world.Door) (answer []byte, delay time.Duration) {
	p, rest, ok := f.provider(target)
	path, query, _ := strings.Cut(rest, "?")
	item, r, err := content.ParseRead(path, query)
	if !ok || err != nil {
		return appendHead(b, http.StatusBadRequest, 0), 0
	}
	number, known := f.number(item)
	req := world.Request{Provider: p, Door: door, Item: item, Size: f.Content.Size(number), Range: r, Time: time.Now()}
	if !known || r.Length == 0 || !r.Within(req.Size) {
		return appendHead(b, http.StatusNotFound, 0), 0
	}
	reaction := f.React(req)
	f.ledger.note(req, reaction, reaction.Outcome(f.params.AnswerTime()))
	switch reaction.Refusal {
	case scenario.Silence:
		return b, f.patience()
	case scenario.Reset:
		return b, reaction.Delay
	case scenario.Missing:
		return appendHead(b, http.StatusNotFound, 0), reaction.Delay
	case scenario.Wrong:
		number = f.Content.Twin(number) // a true answer, but about another item of the same shape
	}
	return f.Content.AppendSlice(appendHead(b, http.StatusOK, content.SliceSize(req.Size, r)), number, r), reaction.Delay
}

func (f *farm) number(id mesh.ItemID) (int, bool) {
	n, ok := f.numbers[binary.LittleEndian.Uint64(id[:])]
	return int(n), ok
}

// appendHead ends every connection after one answer: no item needs a second request.
func appendHead(b []byte, status int, length uint64) []byte {
	b = strconv.AppendInt(append(b, "HTTP/1.1 "...), int64(status), 10)
	b = append(append(b, ' '), http.StatusText(status)...)
	b = strconv.AppendUint(append(b, "\r\nContent-Length: "...), length, 10)
	return append(b, "\r\nConnection: close\r\n\r\n"...)
}

func reply(status int, body []byte) []byte {
	return append(appendHead(nil, status, uint64(len(body))), body...)
}
