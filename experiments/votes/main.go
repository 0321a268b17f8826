// Command votes compares ways to count the three votes that close an epoch:
// prevote, precommit and root signature (journal/decisions/votes.md).
//
// Time is virtual. Signatures are really made and checked, and the time
// that takes is charged to the auditor's own core, with a fixed cost for each
// message sent or received. Links have no limit on bandwidth.
//
//	go run ./votes -auditors 300
package main

import (
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

var (
	auditors    = flag.Int("auditors", 300, "size of the roster")
	collectors  = flag.Int("collectors", 8, "collectors of each vote; all are faulty once in 3 to this power")
	trip        = flag.Duration("trip", 100*time.Millisecond, "one-way delay")
	messageCost = flag.Duration("message", 40*time.Microsecond, "processor time to send a message, and to receive one, as ../agreement measured it")
	workers     = flag.Int("workers", 4, "auditors that are run at once")
	cases       = flag.String("cases", "healthy,dead,spoiled", "what a third of the auditors are; spoiled ones sign wrongly")
)

// A design is how the two agreement votes, and then the root signatures, are counted.
type design struct {
	name        string
	votes, root func(*world, mesh.Hash)
}

func main() {
	flag.Parse()
	w := newWorld(*auditors)
	designs := []design{
		{"all-to-all", allToAll(ed{w}), allToAll(bls{w})},
		{"collect-bls", collected(bls{w}), collected(bls{w})},
		{"collect-ed", collected(ed{w}), collected(bls{w})},
	}
	for name := range strings.SplitSeq(*cases, ",") {
		fault, ok := map[string]conduct{"healthy": honest, "dead": dead, "spoiled": spoiled}[name]
		if !ok {
			log.Fatalf("no case is called %q", name)
		}
		for _, d := range designs {
			w.reset(fault, rand.New(rand.NewPCG(1, 1)))
			d.votes(w, mesh.Sum("prevote"))
			d.votes(w, mesh.Sum("precommit"))
			d.root(w, mesh.Sum("root"))
			fmt.Printf("n=%d %s %s: %s\n", *auditors, name, d.name, w.summary())
		}
	}
}

// summary gives the last honest auditor's finish, and the median and greatest costs.
func (w *world) summary() string {
	var last time.Duration
	var cpu []time.Duration
	var received []int
	for _, n := range w.nodes {
		if n.conduct == honest {
			last, cpu, received = max(last, n.now), append(cpu, n.cpu), append(received, n.received)
		}
	}
	slices.Sort(cpu)
	slices.Sort(received)
	mid, top := len(cpu)/2, len(cpu)-1
	return fmt.Sprintf("%dms cpu=%d/%dms in=%d/%dkB", last.Milliseconds(),
		cpu[mid].Milliseconds(), cpu[top].Milliseconds(), received[mid]/1000, received[top]/1000)
}
