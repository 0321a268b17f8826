//go:build e2e

package explorer

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// The long mesh has more epochs than one statement has room for.
const (
	longEpochs = 135
	suspended  = 4
)

// longMesh has unseen epochs at the ends of periods. Under the rules that hold pay, theirs is then paid, refused or still held.
// At its end a provider has failed, one is suspended, a copy is lost, and one is not due yet.
// Two items have no finished copy, and some entries are no items.
func longMesh(t *testing.T, rules uint64) *publishtest.Mesh {
	founders, items := onSchedule(4, longEpochs), catalogtest.Items(600, 12, 3)
	founders.Genesis.Charter.Params.Rules, founders.Genesis.Charter.Params.MinRuns = rules, 8
	m := publishtest.New(t, catalogtest.Found(t, founders, catalogtest.Providers(12), items))
	for e := 1; e <= longEpochs; e++ {
		epoch := publishtest.Epoch{Outcome: func(_ mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
			if target.Provider == 0 && e > 48 && e < 60 || target.Provider == 3 && e > 130 {
				return mesh.NoAnswer
			}
			return mesh.Pass
		}}
		switch e {
		case 24, 48, longEpochs:
			epoch.Silent = []mesh.AuditorID{1, 2, 3}
		case longEpochs - 1:
			epoch.Confirmed = []batch.Claim{{Kind: batch.Lost, Provider: items[0].Holders[2].Provider, Item: items[0].ID, Chunks: 1}}
			items[1].Holders = []catalog.Holder{{Provider: 10}, {Provider: 11, Due: longEpochs + 10}}
			items[2].Holders, items[3].Holders = items[1].Holders[1:], nil
			note := catalog.Item{ID: mesh.ItemID{7}, Size: catalog.MaxItemSize}
			draft := catalog.Draft{NotBefore: longEpochs, Items: catalog.Sorted(items[1], items[2], items[3], note)}
			edits := settings.Edits{}
			edits.ReplacePolicy(settings.Policy{}, settings.Policy{Relays: []string{"relay.example.org:7700"}})
			check(t, edits.AddTo(&draft, m.Version))
			m.Change(t, draft)
		}
		m.Close(epoch)
	}
	m.Published.Bulletins.Post(m.Bulletin(time.Now(), client.BulletinEntry{Provider: suspended, Reason: client.Down}))
	return m
}

func TestThePageAddsUpAsTheCommandsDo(t *testing.T) {
	t.Run("held pay", func(t *testing.T) { addsUp(t, holdingRules, "is held until a later verdict settles it") })
	t.Run("spread pay", func(t *testing.T) { addsUp(t, mesh.DefaultParams().Rules, "in the 0% of the epoch that was seen") })
}

// addsUp takes words that the page of provider 0 must have.
func addsUp(t *testing.T, rules uint64, words string) {
	m := longMesh(t, rules)
	live := serve(t, withPage(m.Handler()))
	c, err := client.New(m.Genesis, client.Options{StateDir: t.TempDir(), Servers: []string{live}, OnlyServers: true})
	check(t, err)
	defer c.Close()

	var earned []map[string]uint64
	for to := client.Epoch(longEpochs); to > 0; to = (to - 1) / 24 * 24 {
		e, err := c.Earnings(t.Context(), 0, (to-1)/24*24+1, to)
		check(t, err)
		earned = append(earned, map[string]uint64{"from": uint64(e.From), "to": uint64(e.To), "paid": e.Paid["provider-0"], "held": e.Held})
	}

	v, err := c.Latest(t.Context())
	check(t, err)
	table, err := v.Table(t.Context())
	check(t, err)
	h := health.NewHealth(table.Epoch, table.Providers, table.Findings, table.Postponed)
	h.EpochLength, h.Suspect, h.News = time.Hour, table.LargeLosses, map[mesh.ProviderID]health.News{suspended: {Suspended: true}}
	var census health.Census
	check(t, census.Update(m.Store, m.Version, h.Judge(health.Policy{Copies: 3})))

	text := func(value any) string {
		data, err := json.Marshal(value)
		check(t, err)
		return string(data)
	}
	browse(t, "sums", "LIVE="+live, "WORDS="+words, "EARNED="+text(earned), "BY_GOOD="+text(census.ByGood))
}
