// Package farm hosts thousands of simulated providers in one process. Each read
// is answered by the daemon's own code, from storage that is simulated, unless
// the scenario has its provider misbehave. Every refusal is logged.
package farm

import (
	"context"
	"encoding/binary"
	"io/fs"
	"log/slog"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/job/sandbox"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

type farm struct {
	*world.World
	meshID  mesh.Hash
	params  mesh.Params
	numbers []map[uint64]uint32 // in parts, by the first bytes of the ID
	daemon  *provider.Server
	// daemons has the servers of the providers that follow verdicts. The others share daemon.
	daemons map[mesh.ProviderID]*provider.Server
	sandbox *sandbox.Sandbox
	ledger  *ledger
	homes   *homes
	stalls  wait.Stalls
}

// Run serves the providers of farm number index until ctx ends.
func Run(ctx context.Context, w *world.World, g *mesh.Genesis, index int, dataDir string, log *record.Log) error {
	f := &farm{World: w, meshID: g.ID(), params: g.Charter.Params, sandbox: sandbox.New(sandbox.Native), ledger: newLedger(w, index, log)}
	f.numbers, f.homes = heldBy(w, index), newHomes(w)
	defer f.homes.log(index, log)
	f.daemon = provider.NewServer(provider.Config{Store: storage.Lent(f.stored), Log: slog.New(slog.DiscardHandler)})
	defer f.daemon.Close()
	var keeping sync.WaitGroup
	defer keeping.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if err := f.startDaemons(ctx, g, dataDir, &keeping); err != nil {
		return err
	}
	keeping.Go(func() { f.ledger.keep(ctx) })
	keeping.Go(func() { f.watchStalls(ctx) })
	return f.serve(ctx, w.Farm(index))
}

// leastPart keeps a catalog of full scale in one map, where a look-up is fastest.
const leastPart = 20_000_000

// heldBy numbers the items that a farm's providers hold. A table of all items
// took a gigabyte, and touching fresh memory is slow on a virtual machine.
// Each core makes one part, since a million items take it up to 3.5 s.
func heldBy(w *world.World, farm int) []map[uint64]uint32 {
	parts := make([]map[uint64]uint32, min(1+(w.Items+w.Shards())/leastPart, runtime.GOMAXPROCS(0)))
	var making sync.WaitGroup
	for i := range parts {
		making.Go(func() {
			parts[i] = map[uint64]uint32{}
			add := func(n int) {
				id := w.Content.ID(n)
				parts[i][binary.LittleEndian.Uint64(id[:])] = uint32(n)
			}
			var holders []mesh.ProviderID
			for n := i; n < w.Items; n += len(parts) {
				holders = w.Holders(holders[:0], n)
				if slices.ContainsFunc(holders, func(p mesh.ProviderID) bool { return w.FarmOf(p) == farm }) {
					add(n)
				}
			}
			for s := i; s < w.Stripes; s += len(parts) {
				holders = w.ShardHolders(holders[:0], s)
				for shard, p := range holders {
					if w.FarmOf(p) == farm {
						add(w.FirstShard(s) + shard)
					}
				}
			}
		})
	}
	making.Wait()
	return parts
}

// patience is longer than any caller waits for a challenge.
func (f *farm) patience() time.Duration { return f.params.AnswerTime() + time.Second }

// provider splits a request's path into whom it is for, and the rest.
func (f *farm) provider(path string) (p mesh.ProviderID, rest string, ok bool) {
	path = strings.TrimPrefix(path, "/")
	name, _, _ := strings.Cut(path, "/")
	number, err := strconv.Atoi(name)
	return mesh.ProviderID(number), path[len(name):], err == nil && number >= 0 && number < f.Providers
}

func (f *farm) number(id mesh.ItemID) (int, bool) {
	for _, part := range f.numbers {
		if n, ok := part[binary.LittleEndian.Uint64(id[:])]; ok {
			return int(n), true
		}
	}
	return 0, false
}

func (f *farm) stored(id mesh.ItemID) (content.Item, error) {
	if n, known := f.number(id); known {
		return f.Content.Stored(n), nil
	}
	return content.Item{}, fs.ErrNotExist
}

// react logs a request, and waits out any delay. It returns how the request is
// refused, if it is, and another item of the same shape, for a wrong answer.
func (f *farm) react(ctx context.Context, req world.Request) (refusal string, twin content.Item) {
	n, known := f.number(req.Item)
	if !known {
		return "", twin
	}
	req.Size, req.Time = f.Content.Size(n), time.Now()
	reaction := f.React(req)
	f.ledger.note(req, reaction, reaction.Outcome(f.params.AnswerTime()))
	if isAudit(req) {
		reaction.Delay += f.homes.visit(req.Provider, req.Time, reaction.Refusal == "")
	}
	if reaction.Outcome(f.params.AnswerTime()).Failed() {
		f.ledger.miss(req)
	}
	if reaction.Delay > 0 {
		readerLeft := !wait.Until(ctx, req.Time.Add(reaction.Delay))
		if f.madeLate(req, reaction.Delay, readerLeft) {
			f.ledger.miss(req)
		}
	}
	return reaction.Refusal, f.Content.Stored(f.Content.Twin(n))
}

// madeLate reports whether a delayed answer was late through the farm's own fault. A request can wait unseen in a
// stalled farm. So a reader that leaves was right to, if the farm's recorded stalls in its time are more than the delay left to spare.
func (f *farm) madeLate(req world.Request, delay time.Duration, readerLeft bool) bool {
	answer, took := f.params.AnswerTime(), time.Since(req.Time)
	if took > answer || !readerLeft {
		return took > answer
	}
	return took > answer/2 && delay+f.stalls.Since(time.Now().Add(-answer)) > answer
}

// napTime is how long the farm sleeps to see how late it wakes.
const napTime = 20 * time.Millisecond

func (f *farm) watchStalls(ctx context.Context) {
	for f.stalls.Turn(napTime); wait.For(ctx, napTime); {
		f.stalls.Turn(napTime)
	}
}
