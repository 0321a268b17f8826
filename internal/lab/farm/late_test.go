package farm

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestASlowAnswerThatItsReaderDidNotGetInTimeIsLoggedAsMissed(t *testing.T) {
	s, err := scenario.Parse([]byte("{auditors: 4, providers: 6, items: 200, epoch: 1h, farms: 1, acts: [{do: slow, providers: [0], by: 4500ms}]}"))
	if err != nil {
		t.Fatal(err)
	}
	log, err := record.Open(t.TempDir(), "farm")
	if err != nil {
		t.Fatal(err)
	}
	for what, c := range map[string]struct {
		readerWaits time.Duration // from when the farm sees the request
		stall       time.Duration // of the farm, just before that
		missed      bool
	}{
		"seen at once":             {5 * time.Second, 0, false},
		"in time, despite a stall": {5 * time.Second, 700 * time.Millisecond, false},
		"it left with no stall":    {4300 * time.Millisecond, 0, false},
		"the stall was too short":  {4300 * time.Millisecond, 400 * time.Millisecond, false},
		"seen after a stall":       {4300 * time.Millisecond, 700 * time.Millisecond, true},
		"the reader is too rash":   {time.Second, 700 * time.Millisecond, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			w := world.New(s, world.Hosts{Providers: []string{"127.0.77.1"}}, time.Now())
			f := &farm{World: w, params: mesh.Params{AnswerMillis: 5000}, numbers: heldBy(w, 0), homes: newHomes(w), ledger: newLedger(w, 0, log)}
			f.stalls.Turn(0)
			time.Sleep(c.stall)
			go f.watchStalls(t.Context())
			ctx, stop := context.WithTimeout(t.Context(), c.readerWaits)
			defer stop()
			f.react(ctx, world.Request{Item: w.Content.ID(0)})
			if missed := !f.ledger.missed[0].IsZero(); missed != c.missed {
				t.Errorf("%s: missed is %v", what, missed)
			}
		})
	}
}
