// Package load plays the mesh's users through the public client: crowds that
// follow the verdict and route by it, and an outsider that recomputes it.
package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/job/sandbox"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// requestTime bounds one operation, and retryTime is the wait after a failed one.
const (
	requestTime = 30 * time.Second
	retryTime   = 50 * time.Millisecond
)

type crowd struct {
	*world.World
	index   int
	genesis *mesh.Genesis
	dataDir string
	params  mesh.Params
	log     *record.Log
	users   []*user
	sandbox *sandbox.Sandbox
}

// user is one client, with its own state and connections.
type user struct {
	*client.Client
	number  int
	verdict atomic.Pointer[client.Verdict]
}

// Crowd runs one process's share of the clients until all have the last verdict.
func Crowd(ctx context.Context, w *world.World, g *mesh.Genesis, index int, dataDir string, log *record.Log) error {
	// Each collection scans the stacks of all the clients, which no real one pays for.
	debug.SetGCPercent(400)
	c := &crowd{World: w, index: index, genesis: g, dataDir: dataDir, params: g.Charter.Params, log: log, sandbox: sandbox.New(sandbox.Native)}
	for number := index; number < w.Clients.Count; number += w.CrowdCount() {
		cl, err := client.New(g, client.Options{StateDir: filepath.Join(dataDir, strconv.Itoa(number)), Allow: w.Hosts.Allow})
		if err != nil {
			return err
		}
		c.users = append(c.users, &user{Client: cl, number: number})
	}
	var following, requesting sync.WaitGroup
	requests, stop := context.WithCancel(ctx)
	for name, traffic := range c.traffic() {
		requesting.Go(func() { c.drive(requests, name, traffic) })
	}
	for _, u := range c.users {
		following.Go(func() { c.follow(ctx, u) })
	}
	following.Wait()
	wait.Until(ctx, w.Ends())
	stop()
	requesting.Wait()
	return nil
}

// follow waits for each verdict, and for the proof of a row under it.
func (c *crowd) follow(ctx context.Context, u *user) {
	wait.Until(ctx, c.Schedule.Start(c.Schedule.First))
	for seen := mesh.Epoch(0); seen < c.LastEpoch() && ctx.Err() == nil; {
		p := mesh.ProviderID(hot(c.Founders))
		var answers arrivals
		v, answer, err := u.NextAnswer(answers.watching(ctx), seen, client.Question{Kind: client.AskProvider, Provider: p})
		if err != nil {
			wait.For(ctx, retryTime)
			continue
		}
		c.checkRow(u, v, p, answer.Provider)
		c.log.Add(record.Entry{Kind: record.Followed, Who: u.number, Epoch: v.Epoch, Hash: v.Root, Took: answers.sinceLast()})
		u.verdict.Store(v)
		seen = v.Epoch
	}
}

// drive starts requests at a steady rate whether or not earlier ones have
// ended, so that a slow mesh cannot hide its slowest answers.
func (c *crowd) drive(ctx context.Context, name string, t traffic) {
	perSecond := t.perSecond / float64(c.CrowdCount())
	if perSecond <= 0 || len(c.users) == 0 {
		return
	}
	var (
		mu       sync.Mutex
		millis   = map[mesh.Epoch][]float64{} // by the epoch in which each began
		failed   = map[mesh.Epoch]int{}
		inFlight sync.WaitGroup
	)
	for due := time.Now(); ctx.Err() == nil; wait.Until(ctx, due) {
		begun := due
		rate := perSecond
		if surge := c.Clients.JobSurge; t.surges && surge.Times > 0 && due.After(surge.From.Time(c.Schedule)) {
			rate *= surge.Times
		}
		due = due.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
		u := c.users[rand.IntN(len(c.users))]
		v := u.verdict.Load()
		if v == nil {
			continue
		}
		epoch, _, _ := c.Schedule.At(begun)
		inFlight.Go(func() {
			limited, cancel := context.WithTimeout(ctx, requestTime)
			defer cancel()
			err := t.request(limited, u, v)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				millis[epoch] = append(millis[epoch], float64(time.Since(begun).Microseconds())/1000)
			} else if ctx.Err() == nil {
				if failed[epoch]++; failed[epoch] <= 10 {
					fmt.Printf("%s %s failed: %v\n", time.Now().Format(time.StampMilli), name, err)
				}
			}
		})
	}
	inFlight.Wait()
	for epoch, _, _ := c.Schedule.At(time.Now()); epoch >= c.Schedule.First; epoch-- {
		took := millis[epoch]
		c.log.Add(record.Entry{Kind: record.Requests, Who: c.index, Epoch: epoch, Note: name, Latency: new(record.LatencyOf(took, failed[epoch])), Millis: record.Thinned(took)})
	}
}
