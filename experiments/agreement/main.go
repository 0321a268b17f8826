// Command agreement times the product's agreement, over its own transport and
// record log, on the schedule that ../cometbft follows (journal/decisions/cometbft.md).
//
//	go run ./agreement -auditors 31 [-differ]
package main

import (
	"context"
	"flag"
	"log/slog"
	"time"

	"github.com/auditmesh/auditmesh/experiments/internal/rig"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/auditor/store"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// heartbeat is the daemon's for a five-minute epoch.
const heartbeat = 2500 * time.Millisecond

var differ = flag.Bool("differ", false, "give every auditor its own value, so that a proposer's must be fetched")

func main() {
	decisions := rig.DecisionFlags()
	flag.Parse()
	rig.Serve(start)
	name := "equal"
	if *differ {
		name = "differ"
	}
	rig.Check(decisions.Run(name))
}

func start(place rig.Place) rig.Auditor {
	keyed := meshtest.New(place.N)
	a := &auditor{
		Place: place, mesh: keyed.Genesis.ID(), roster: keyed.Genesis.Charter.Roster, secret: keyed.Auditors[place.Seat],
		began: time.Now(), tasks: make(chan func()), written: make(chan error), wake: time.NewTimer(time.Hour),
	}
	var err error
	a.log, _, err = store.Open(place.Dir)
	rig.Check(err)
	a.network = rig.Must(peer.Start(peer.Config{
		Mesh: a.mesh, Secrets: []*keys.Secret{a.secret}, MaxMessage: replica.MaxMessage, Heartbeat: heartbeat,
		Listener: rig.Must(peer.Listen(context.Background(), place.Addr(place.Seat))),
		Dial:     peer.Dialer(fetch.Loopback), Log: slog.New(slog.DiscardHandler),
	}))
	members := make([]peer.Member, place.N)
	for seat := range members {
		members[seat] = peer.Member{ID: mesh.AuditorID(seat), Key: a.roster[seat].Keys.Sign, Addr: place.Addr(seat)}
	}
	a.network.SetMembers(members)
	go a.loop()
	return a
}
