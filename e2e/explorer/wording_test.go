//go:build e2e

package explorer

import (
	"fmt"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// outageMesh has one verdict, which fails provider 0. A bulletin that builds on it has the given entries.
func outageMesh(t *testing.T, entries ...bulletin.Entry) *publishtest.Mesh {
	m := publishtest.New(t, catalogtest.Found(t, onSchedule(4, 1), catalogtest.Providers(4), catalogtest.Items(8, 4, 2)))
	m.Close(publishtest.Epoch{Outcome: func(_ mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
		if target.Provider == 0 {
			return mesh.NoAnswer
		}
		return mesh.Pass
	}})
	m.Published.Bulletins.Post(m.Bulletin(time.Now(), entries...))
	return m
}

// wipedMesh has lost all the copies of provider 0 in the first of its three epochs.
func wipedMesh(t *testing.T) *publishtest.Mesh {
	items := catalogtest.Items(8, 4, 2)
	m := publishtest.New(t, catalogtest.Found(t, onSchedule(4, 3), catalogtest.Providers(4), items))
	var losses publishtest.Epoch
	for _, it := range items {
		if _, holds := it.Holder(0); holds {
			losses.Confirmed = append(losses.Confirmed, batch.Claim{Kind: batch.Lost, Provider: 0, Item: it.ID, Chunks: 1})
		}
	}
	m.Close(losses)
	for range 2 {
		m.Close(publishtest.Epoch{Outcome: func(_ mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
			if target.Provider == 0 {
				return mesh.NotAsked
			}
			return mesh.Pass
		}})
	}
	return m
}

func TestThePageDoesNotMislead(t *testing.T) {
	settling := settlingMesh(t, mesh.DefaultParams().Rules)
	settlingAt := serve(t, withPage(settling.Handler()))
	c, err := client.New(settling.Genesis, client.Options{StateDir: t.TempDir(), Servers: []string{settlingAt}, OnlyServers: true})
	check(t, err)
	defer c.Close()
	earned, err := c.Earnings(t.Context(), 1, 1, 2)
	check(t, err)

	outage := outageMesh(t, bulletin.Entry{Provider: 1, Reason: bulletin.Flaky})
	browse(t, "wording", "OUTAGE="+serve(t, withPage(outage.Handler())), "MESH="+outage.Genesis.ID().String(),
		"QUIET="+serve(t, withPage(outageMesh(t).Handler())), "WIPED="+serve(t, withPage(wipedMesh(t).Handler())),
		"BACK="+serve(t, withPage(outageMesh(t, bulletin.Entry{Provider: 0, Reason: bulletin.Answering}).Handler())),
		"SETTLING="+settlingAt, fmt.Sprint("PAID=", earned.Paid["provider-1"]))
}
