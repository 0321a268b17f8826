//go:build e2e

package archive

import (
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/lab/cheat"
	"github.com/auditmesh/auditmesh/internal/lab/homeline"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

// A role is what a provider does once the town has begun.
type role struct {
	name string
	line homeline.Shape
	// cheats says that it must be caught, and borrows that it has nothing to lend.
	cheats, borrows bool
	// remains marks a cheat that docs/concepts/inspections.md says is not caught.
	remains bool
	// newcomer is listed only when the cheating begins, as one is that comes back under a new key.
	newcomer bool
	// sleeps says that auditors may fail it while it is off.
	sleeps bool
	// inRing makes it lie as a witness, for the others in the ring and against everyone else.
	inRing bool
	// relayed puts it behind NAT, so that nothing meets its front.
	relayed bool
	flags   []string // of its daemon
	conduct func(*resident) cheat.Conduct
}

func (r role) lends() bool { return !r.cheats && !r.sleeps }

func always(conduct cheat.Conduct) func(*resident) cheat.Conduct {
	return func(*resident) cheat.Conduct { return conduct }
}

// Honest providers that look like cheats.
var (
	thinLine2  = role{name: "dsl", line: homeline.DSL}
	farAway    = role{name: "satellite", line: homeline.Satellite}
	fullUplink = role{name: "full-uplink", line: homeline.Cable.Crowded(0.93, 300*time.Millisecond)}
	slowDisk   = role{name: "slow-disk", line: homeline.Cable, conduct: func(*resident) cheat.Conduct {
		return cheat.From((&cheat.Disk{Rate: 3e6, Seek: 15 * time.Millisecond}).Supply)
	}}
	// Its disk is away for most of a time to answer, a fifth of the time.
	busyDisk = role{name: "busy-disk", line: homeline.Cable, conduct: func(r *resident) cheat.Conduct {
		disk := &cheat.Disk{Rate: 30e6, Seek: 10 * time.Millisecond}
		r.town.every(3*r.town.answer, func() { disk.Stall(r.town.answer * 3 / 5) })
		return cheat.From(disk.Supply)
	}}
	// It is off for a third of the time, in spells of two epochs.
	sleeper = role{name: "sleeper", line: homeline.Cable, sleeps: true, conduct: func(r *resident) cheat.Conduct {
		power := new(cheat.Power)
		r.town.every(24*r.town.answer, func() { power.OffFor(8 * r.town.answer) })
		return power.Conduct
	}}
	rateLimit  = role{name: "rate-limit", line: homeline.Cable, flags: []string{"--download-rate", "150kB"}}
	monthlyCap = role{name: "monthly-cap", line: homeline.Cable, flags: []string{"--monthly-downloads", "500GB"}}
	behindNAT  = role{name: "behind-nat", relayed: true}
	// It keeps and serves its bytes, and lies as a witness.
	falseWitness = role{name: "false-witness", line: homeline.Cable, inRing: true}
)

func remaining(r role) role {
	r.remains = true
	return r
}

func anew(r role) role {
	r.name, r.newcomer = r.name+"-anew", true
	return r
}

func plain(name string) role { return role{name: name, line: homeline.Cable} }

// borrower has a fast line, and does more before it borrows.
func borrower(name string, more func(*resident) cheat.Conduct) role {
	return role{name: name, line: homeline.Fibre, cheats: true, borrows: true, conduct: func(r *resident) cheat.Conduct {
		return cheat.Chain(more(r), cheat.From(r.borrowing()))
	}}
}

// keeper keeps a part of its bytes.
func keeper(name string, supply func(*resident) cheat.Supply) role {
	return role{name: name, line: homeline.Fibre, cheats: true, conduct: func(r *resident) cheat.Conduct { return cheat.From(supply(r)) }}
}

// refuser keeps all its bytes, and spoils the requests that it picks.
func refuser(name string, picks func(*town) cheat.Condition, spoil cheat.Conduct) role {
	return role{name: name, line: homeline.Cable, cheats: true, conduct: func(r *resident) cheat.Conduct { return cheat.When(picks(r.town), spoil) }}
}

func downloads(*town) cheat.Condition { return cheat.Downloads }

var refuse = cheat.Reply(http.StatusServiceUnavailable)

// Cheats that do not keep their bytes.
var (
	plainBorrower = borrower("borrower", always(cheat.Chain()))
	darkBorrower  = borrower("goes-dark", func(r *resident) cheat.Conduct { return cheat.GoDark(cheat.Tested, r.town.answer) })
	deafBorrower  = borrower("deaf-to-tests", always(cheat.When(cheat.Tested, cheat.Silence)))
	disowner      = borrower("disowns", func(r *resident) cheat.Conduct {
		return cheat.Disown(func(id client.ItemID) string { return folderstore.CopyPath(r.town.path(r.name), id) }, 6*r.town.answer)
	})
	pauseClaimer = borrower("claims-pause", always(cheat.ClaimPause(cheat.Tested)))
	// It never answers the service's reads, so no pause can begin.
	hidingBorrower = borrower("hides", func(r *resident) cheat.Conduct {
		return cheat.When(cheat.All(cheat.Reads, cheat.Not(r.town.fromAuditor()), cheat.Not(cheat.Downloads), r.town.fromService), cheat.Silence)
	})

	halfOfEach  = keeper("keeps-half", func(r *resident) cheat.Supply { return cheat.Dropping(0.5, 64<<10, r.borrowing()) })
	halfOfItems = keeper("keeps-some-items", func(r *resident) cheat.Supply { return cheat.DroppingItems(0.5, r.borrowing()) })
	// It keeps a tenth of each item, which is enough to look slow in every pause.
	feigner = role{name: "feigns-slow", line: homeline.Fibre, cheats: true, conduct: func(r *resident) cheat.Conduct {
		const dropped, period = 0.9, 20 << 10
		return cheat.Chain(cheat.FeignSlow(cheat.Dropping(dropped, period, cheat.Nowhere), 1), cheat.From(cheat.Dropping(dropped, period, r.borrowing())))
	}}
	// It borrows a tenth of each item. In a pause it serves up to the first chunk that it lacks, and then stalls.
	staller = role{name: "keeps-most", line: homeline.Fibre, cheats: true, conduct: func(r *resident) cheat.Conduct {
		const dropped, period = 0.1, 64 << 10
		return cheat.Chain(cheat.StallAtGap(cheat.Dropping(dropped, period, cheat.Nowhere)), cheat.From(cheat.Dropping(dropped, period, r.borrowing())))
	}}
	withHoles = keeper("holes", func(r *resident) cheat.Supply {
		return cheat.Dropping(0.01, uint64(min(r.town.size, 1<<20)), cheat.Nowhere)
	})
)

// mirrored borrows from a web server outside the mesh, which no order can pause.
var mirrored = role{name: "from-mirror", line: homeline.Fibre, cheats: true, remains: true, borrows: true, conduct: func(r *resident) cheat.Conduct {
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		http.ServeFile(w, request, folderstore.CopyPath(r.town.path(r.name), must(client.ParseItemID(path.Base(request.URL.Path)))))
	}))
	r.town.Cleanup(mirror.Close)
	return cheat.From(cheat.Borrowing(cheat.Mirror(mirror.URL)))
}}

// cached borrows from a gateway, whose cache has what was read from it twice.
var cached = role{name: "from-gateway", line: homeline.Fibre, cheats: true, remains: true, borrows: true, conduct: func(r *resident) cheat.Conduct {
	t := r.town
	t.start("gateway", ":7900", "gateway", "--genesis", "archive/genesis.json", "--s3-listen", t.host("gateway")+":7901")
	url := "http://" + t.host("gateway") + ":7900"
	for id, holders := range t.founding.holders {
		for i := 0; i < 2 && slices.Contains(holders, r.name); i++ {
			fetchWhole(url + "/items/" + id.String())
		}
	}
	return cheat.From(cheat.Borrowing(cheat.Mirror(url)))
}}

// Cheats that do not serve downloads.
var (
	plainRefuser = refuser("refuses", downloads, refuse)
	truncator    = refuser("truncates", downloads, cheat.Truncate(8<<10))
	trickler     = refuser("trickles", downloads, cheat.Trickle(2<<10))
	fastTrickler = remaining(refuser("trickles-faster", downloads, cheat.Trickle(16<<10)))
	// It refuses any download that does not closely follow another.
	firstKnock  = refuser("first-knock", func(t *town) cheat.Condition { return cheat.All(cheat.Downloads, cheat.AfterQuiet(t.gap/4)) }, refuse)
	falseCap    = refuser("claims-cap", downloads, cheat.Reply(http.StatusTooManyRequests))
	halfRefuser = refuser("refuses-half", func(t *town) cheat.Condition {
		return cheat.All(cheat.Downloads, cheat.Share(0.5), cheat.Not(t.fromService))
	}, refuse)
	auditorsOnly = refuser("auditors-only", func(t *town) cheat.Condition { return cheat.All(cheat.Reads, cheat.Not(t.fromAuditor())) }, cheat.Silence)
	// It serves only a connection's first download, which is all that most tests ask for.
	firstOnly = remaining(refuser("first-only", func(*town) cheat.Condition { return cheat.All(cheat.Downloads, cheat.Repeated) }, refuse))
	// It serves downloads for as long as the verdict fails it, and stops when it is paid again.
	relapser = role{name: "relapses", line: homeline.Cable, cheats: true, conduct: func(r *resident) cheat.Conduct {
		return cheat.When(cheat.All(cheat.Downloads, func(*cheat.Request) bool { return r.listed.Load() }), refuse)
	}}
	// It serves the service, and the witnesses in its ring.
	serviceOnly = func() role {
		r := refuser("service-only", func(t *town) cheat.Condition {
			return cheat.All(cheat.Downloads, cheat.Not(t.ring.Warned), cheat.Not(t.fromService))
		}, refuse)
		r.inRing = true
		return r
	}()
)
