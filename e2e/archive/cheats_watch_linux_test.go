//go:build e2e

package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

// A watch follows a town's verdicts from the moment that its cheats begin, and fails the test
// as soon as one is wrong.
type watch struct {
	*town
	first, last client.Epoch // the first has nothing but cheating
	verdict     *client.Verdict
	table       *client.Table
	records     map[string]*record

	mu    sync.Mutex
	reads []time.Duration
}

// record is what the verdicts have said of one provider.
type record struct {
	caught           client.Epoch // first, or 0
	listed, unlisted int          // epochs in which it passed; in which the archive failed it
	// pay is the sum of its shares for each byte, before anything is withheld.
	pay float64
	// shares has its part of each epoch's budget, with what a conviction took.
	shares map[client.Epoch]float64
}

// budget is what `rewards` splits.
const budget = 1e6

// earned returns the provider's part of the budget of a range of epochs, if it is not convicted.
func (r *record) earned(from, to client.Epoch) (sum float64) {
	for epoch := from; epoch <= to; epoch++ {
		sum += r.shares[epoch] * budget / float64(to-from+1)
	}
	return sum
}

// watch begins the cheating, the service and a client's reads.
func (t *town) watch() *watch {
	t.begin()
	running, _, _ := t.client.Genesis().Schedule.At(time.Now())
	w := &watch{town: t, first: running + 1, records: map[string]*record{}}
	t.every(t.answer/2, func() { t.background.Go(w.readOne) })
	return w
}

// readOne reads an item as a client does. That must work whatever the inspections are doing.
func (w *watch) readOne() {
	id, began := w.items[rand.N(len(w.items))], time.Now()
	var got bytes.Buffer
	transfer, err := w.client.Get(w.ctx, id, &got)
	if w.ctx.Err() != nil || !w.hasHonestHolder(id) {
		return
	}
	if err != nil || content.ID(got.Bytes()) != id {
		w.Errorf("reading %v: %v; %+v", id, err, transfer)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reads = append(w.reads, time.Since(began))
}

// hasHonestHolder is also true for an item in a stripe, which has no holders of its own.
func (w *watch) hasHonestHolder(id client.ItemID) bool {
	holders := w.founding.holders[id]
	return len(holders) == 0 || slices.ContainsFunc(holders, func(name string) bool { return w.resident(name).lends() })
}

// follow takes verdicts until done says so, and reports whether that was within so many epochs.
func (w *watch) follow(what string, epochs int, done func() bool) (inTime bool) {
	w.Helper()
	for range epochs {
		v := w.nextVerdict()
		w.newest, w.verdict, w.table = v.Epoch, v, must(v.Table(w.Context()))
		w.readCatalog(v)
		w.note()
		if done() {
			w.Logf("epoch %d: %s", v.Epoch, what)
			return true
		}
	}
	w.Errorf("not by epoch %d: %s", w.newest, what)
	return false
}

// nextVerdict waits for the verdict after the newest that was followed, and skips none.
func (w *watch) nextVerdict() *client.Verdict {
	ctx, cancel := context.WithTimeout(w.Context(), patience)
	defer cancel()
	_, err := w.client.Next(ctx, w.newest)
	w.check(err)
	return must(w.client.At(ctx, w.newest+1))
}

func (w *watch) note() {
	for _, row := range w.table.Providers {
		r := w.resident(row.Name)
		if w.records[row.Name] == nil {
			w.records[row.Name] = &record{shares: map[client.Epoch]float64{}}
		}
		rec := w.records[row.Name]
		rec.shares[w.newest] = float64(row.Share+row.Inspection.Forfeit) / client.Whole
		r.listed.Store(!row.Standing.ByArchive())
		if row.Standing.ByArchive() {
			if rec.unlisted++; rec.caught == 0 {
				rec.caught = w.newest
				w.Logf("epoch %d: %s is %v", w.newest, row.Name, row.Standing)
			}
			if row.Share > 0 {
				w.Errorf("epoch %d: %s is %v, and has a share", w.newest, row.Name, row.Standing)
			}
			if !r.cheats && !r.framed && (row.Convicted() || !r.sleeps) {
				w.Errorf("epoch %d: the honest %s is %v", w.newest, row.Name, row.Standing)
			}
		}
		if w.newest >= w.first && row.PassingBytes > 0 {
			rec.listed++
			rec.pay += w.payForAByte(row) / w.bestPayForAByte()
		}
	}
	w.last = w.newest
}

func (w *watch) payForAByte(row client.Provider) float64 {
	return float64(row.Share) / float64(max(row.PassingBytes, 1))
}

func (w *watch) bestPayForAByte() (best float64) {
	for _, row := range w.table.Providers {
		best = max(best, w.payForAByte(row))
	}
	return max(best, 1e-9)
}

func (w *watch) row(name string) client.Provider {
	return w.table.Providers[slices.IndexFunc(w.table.Providers, func(p client.Provider) bool { return p.Name == name })]
}

// uncaught returns the cheats that the newest verdict does not fail for the archive's reasons, and should.
func (w *watch) uncaught() (names []string) {
	for _, r := range w.residents {
		if r.cheats && !r.remains && !w.row(r.name).Standing.ByArchive() {
			names = append(names, r.name)
		}
	}
	return names
}

// paid returns what `rewards` gives each provider for a range of epochs.
func (w *watch) paid(from, to client.Epoch) map[string]float64 {
	var payout struct {
		Payments []struct {
			Payee  string
			Amount json.Number
		}
	}
	w.check(json.Unmarshal([]byte(w.run("rewards", "--genesis", "archive/genesis.json", "--budget", fmt.Sprintf("%.2f", budget),
		"--from", fmt.Sprint(from), "--to", fmt.Sprint(to), "--json")), &payout))
	amounts := map[string]float64{}
	for _, p := range payout.Payments {
		amounts[strings.TrimPrefix(p.Payee, "owner of ")] = must(p.Amount.Float64())
	}
	return amounts
}

// report logs what became of each provider.
func (w *watch) report() {
	var text strings.Builder
	out, paid, epochs := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0), w.paid(w.first, w.last), float64(w.last-w.first+1)
	fmt.Fprintln(out, "provider\tcheats\tstanding\tcaught in epoch\tepochs listed\tshare for a byte\trewards")
	for _, r := range w.residents {
		rec, caught := w.records[r.name], "-"
		if rec.caught > 0 {
			caught = fmt.Sprint(int(rec.caught) - int(w.first) + 1)
		}
		fmt.Fprintf(out, "%s\t%v\t%v\t%s\t%d\t%.0f%%\t%.0f\n", r.name, r.cheats, w.row(r.name).Standing, caught, rec.listed, 100*rec.pay/epochs, paid[r.name])
	}
	w.check(out.Flush())
	w.mu.Lock()
	defer w.mu.Unlock()
	slices.Sort(w.reads)
	if n := len(w.reads); n > 0 {
		fmt.Fprintf(&text, "%d reads took %v in the median, and %v at worst", n, w.reads[n/2].Round(time.Millisecond), w.reads[n-1].Round(time.Millisecond))
	}
	w.Log(w.run("archive", "inspections"))
	w.Logf("after %.0f epochs of cheating:\n%s", epochs, &text)
}
