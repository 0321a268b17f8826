package inspector

import (
	"fmt"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func TestAPauseThatSentNoOrderLeavesItsItemFreeForTheNextTest(t *testing.T) {
	providers := catalogtest.Providers(3)
	for i := range providers {
		providers[i].Key = meshtest.Key(fmt.Sprint(i)).Public().Sign
	}
	m := catalogtest.Found(t, meshtest.New(4), providers, catalogtest.Items(1, 3, 3))
	v, answer := &view{Version: m.Version, health: &health.Health{Epoch: 1}}, m.Version.Charter().Params.AnswerTime()
	var ps pauses
	now, alone := time.Now(), request{joins: func(mesh.ProviderID) bool { return false }, onTrial: true}
	next := func() (*pause, bool) {
		now = now.Add((pauseLasts + 1) * answer)
		return ps.plan(v, alone, now, secretRandom())
	}
	for range 100 {
		planned, busy := next()
		if busy || len(planned.Others) != 2 {
			t.Fatalf("after a refund the plan is %+v", planned)
		}
		ps.refund(planned, answer)
	}
	next()
	if _, busy := next(); !busy {
		t.Error("an item that was paused needs no rest")
	}
}
