// Command keeping runs each inspection on the 24 holders of a stripe, of which 8 are needed. The daemons are the
// product's, in one process, behind the laboratory's fronts and lines. Time is real, and a run takes 14 minutes.
// All shards have the same bytes, since a borrower's cost is to fetch them.
package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/lab/cheat"
	"github.com/auditmesh/auditmesh/internal/lab/homeline"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

const need, plain, items = 8, 12, 3

type role struct {
	name    string
	line    homeline.Shape
	conduct []cheat.Conduct
}

type holder struct {
	role
	at   fetch.Source
	seen [3]map[inspection.Outcome]int // in pauses, hashes and long reads
}

func main() {
	size := flag.Int("size", 64<<20, "bytes in a shard")
	flag.Parse()
	m := meshtest.New(4)
	m.Genesis.Schedule = mesh.NewSchedule(time.Now(), time.Hour)
	shards, data := map[mesh.ItemID]content.Item{}, map[string][]byte{}
	var ids []mesh.ItemID
	for i := range byte(items) {
		shard := make([]byte, *size)
		_, _ = rand.NewChaCha8([32]byte{i}).Read(shard)
		id, item := content.InMemory(shard)
		shards[id], data["/items/"+id.String()], ids = item, shard, append(ids, id)
	}
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(data[r.URL.Path]))
	}))

	var holders []*holder
	lenders := cheat.Borrowing(func(id mesh.ItemID) (all []cheat.Lender, _ int) {
		for _, h := range holders[:plain] {
			all = append(all, cheat.Lender{URL: h.at.URL, Item: id})
		}
		return all, need
	})
	for i, r := range cast(lenders, cheat.Borrowing(cheat.Mirror(mirror.URL))) {
		secret := meshtest.Key(fmt.Sprint(i))
		daemon := httptest.NewServer(provider.NewServer(provider.Config{
			Secret: secret, Authority: provider.NewAuthority(m.Genesis), Fetch: &fetch.Config{Allow: fetch.Loopback}, Log: slog.New(slog.DiscardHandler),
			Store: storage.Lent(func(id mesh.ItemID) (content.Item, error) {
				if item, ok := shards[id]; ok {
					return item, nil
				}
				return content.Item{}, fs.ErrNotExist
			}),
		}))
		front, err := cheat.Start("127.0.0.1:0", daemon.Listener.Addr().String(), r.line)
		if err != nil {
			log.Fatal(err)
		}
		front.Behave(r.conduct...)
		holders = append(holders, &holder{r, fetch.Source{URL: front.URL(), Key: secret.Public().Sign}, [3]map[inspection.Outcome]int{{}, {}, {}}})
	}

	tester := &inspect.Tester{Mesh: m.Genesis.ID(), Secret: m.Archive, Fetcher: fetch.New(fetch.Config{Allow: fetch.Loopback}), Answer: 5 * time.Second}
	measure(tester, holders, func(h *holder, round int) inspect.Copy {
		return inspect.Copy{At: h.at, Item: ids[round%items], Size: uint64(*size), Shard: true}
	})
	for _, h := range holders {
		fmt.Printf("%-36s pause %v hash %v long read %v\n", h.name, h.seen[0], h.seen[1], h.seen[2])
	}
}

// cast begins with the plain holders, which lend.
func cast(lenders, mirror cheat.Supply) (roles []role) {
	for range plain / 2 {
		roles = append(roles, role{"honest, cable", homeline.Cable, nil}, role{"honest, DSL", homeline.DSL, nil})
	}
	one := func(c ...cheat.Conduct) []cheat.Conduct { return c }
	disk := func(rate float64, seek time.Duration) []cheat.Conduct {
		return one(cheat.From((&cheat.Disk{Rate: rate, Seek: seek}).Supply))
	}
	return append(roles,
		role{"honest, satellite", homeline.Satellite, nil},
		role{"honest, uplink 90% full", homeline.Cable.Crowded(0.9, 500*time.Millisecond), nil},
		role{"honest, disk of 3 MB/s", homeline.Cable, disk(3e6, 15*time.Millisecond)},
		role{"honest, seeks of 300 ms", homeline.Cable, disk(20e6, 300*time.Millisecond)},
		role{"borrows all", homeline.Fibre, one(cheat.From(lenders))},
		role{"borrows all, dark when tested", homeline.Fibre, one(cheat.When(cheat.Tested, cheat.Silence), cheat.From(lenders))},
		role{"borrows half", homeline.Fibre, one(cheat.From(cheat.Dropping(0.5, 64<<10, lenders)))},
		role{"borrows a tenth", homeline.Fibre, one(cheat.From(cheat.Dropping(0.1, 1<<20, lenders)))},
		role{"lacks 1%", homeline.Cable, one(cheat.From(cheat.Dropping(0.01, 1<<20, cheat.Nowhere)))},
		role{"reads a mirror, 16 Mbit/s", homeline.DSL, one(cheat.From(mirror))},
		role{"reads a mirror, 200 Mbit/s", homeline.Cable, one(cheat.From(mirror))},
		role{"trickles downloads", homeline.Cable, one(cheat.When(cheat.Downloads, cheat.Trickle(8<<10)))},
	)
}

func measure(tester *inspect.Tester, holders []*holder, copyOf func(h *holder, round int) inspect.Copy) {
	ctx := context.Background()
	for round := range 4 * items {
		began, pause := time.Now(), inspect.Pause{Need: need}
		for _, h := range holders {
			pause.Subjects = append(pause.Subjects, inspect.Subject{Copy: copyOf(h, round)})
		}
		for i, r := range tester.Pause(ctx, pause) {
			holders[i].seen[0][r.Outcome]++
		}
		time.Sleep(time.Until(began.Add(26 * time.Second)))
	}
	for round := range 2 {
		for _, h := range holders { // one at a time, so that a borrower has the lenders' lines to itself
			h.seen[1][tester.Hash(ctx, copyOf(h, round)).Outcome]++
		}
	}
	for round := range 3 {
		var all sync.WaitGroup
		for i, h := range holders {
			all.Go(func() { // the holders on cable are the witnesses, in turns
				witness := holders[(i/2*2+2)%plain]
				time.Sleep(time.Duration(i%2+i/plain*2) * 6 * time.Second)
				h.seen[2][tester.Witness(ctx, copyOf(h, round), witness.at, 0).Outcome]++
			})
		}
		all.Wait()
	}
}
