package reward

import (
	"bytes"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var update = flag.Bool("update", false, "write testdata/pay.json anew")

// An earning is one epoch of one provider, as the explorer reads it.
type earning struct {
	Standing   string      `json:"standing"`
	Unverified bool        `json:"unverified,omitempty"`
	Disputed   bool        `json:"disputed,omitempty"`
	Runs       uint32      `json:"runs"`
	Share      uint64      `json:"share,omitempty"`
	Held       uint64      `json:"held,omitempty"`
	JobPay     *jobEarning `json:"jobPay,omitempty"`
}

type jobEarning struct {
	Share    uint64 `json:"share"`
	Forfeits bool   `json:"forfeits,omitempty"`
}

// randomEpoch returns a provider's row, and what the verdict holds for it.
func randomEpoch(r *rand.Rand) (row verdict.ProviderRow, held uint64, jobs verdict.JobPays) {
	row, amount := verdict.ProviderRow{Name: "p", Standing: verdict.Passing, Runs: 1}, 1+r.Uint64N(999)
	switch r.IntN(12) {
	case 0, 1, 2:
		row.Share = amount
	case 3, 4:
		row.Standing = verdict.FailedRate
	case 5, 6, 7:
		row.Standing, row.Disputed, held = verdict.FailedRate, true, amount
	case 8:
		row.Standing, row.Unverified, row.Runs = verdict.Unproven, true, 0
	default:
		row.Unverified, held = true, amount
	}
	if r.IntN(2) == 0 {
		jobs = verdict.JobPays{0: {Share: r.Uint64N(99), Forfeits: r.IntN(4) == 0}}
	}
	return row, held, jobs
}

// The explorer's test requires the same sums of the same histories.
func TestTheExplorersExamplesOfPayAreTheLedgers(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	var lines [][]byte
	for range 60 {
		var ledger Ledger
		var epochs []earning
		for epoch := range mesh.Epoch(5) {
			row, held, jobs := randomEpoch(r)
			if err := ledger.Add(&Epoch{Number: 1 + epoch, Charter: auditors, Rows: []verdict.ProviderRow{row}, Held: []uint64{held}, JobPay: jobs, Unallocated: verdict.Whole - row.Share}); err != nil {
				t.Fatal(err)
			}
			e := earning{row.Standing.String(), row.Unverified, row.Disputed, row.Runs, row.Share, held, nil}
			if pay, listed := jobs[0]; listed {
				e.JobPay = &jobEarning{pay.Share, pay.Forfeits}
			}
			epochs = append(epochs, e)
		}
		paid, _ := ledger.paid()
		line, err := json.Marshal(map[string]any{"paid": paid["p"], "epochs": epochs})
		if err != nil {
			t.Fatal(err)
		}
		lines = append(lines, line)
	}
	const path = "../../../testdata/pay.json"
	want := []byte("[\n" + string(bytes.Join(lines, []byte(",\n"))) + "\n]\n")
	if *update {
		if err := os.WriteFile(path, want, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the ledger now pays otherwise (%v); run this test with -update, and make the explorer agree", err)
	}
}
