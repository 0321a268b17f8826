package watch

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// sources is how many auditors each table and input set is fetched from.
const sources = 2

// afar watches a mesh too large to fetch everything from everyone. Each auditor
// is asked for its heads and receipts, and whether it has each table.
type afar struct {
	log      *record.Writer
	genesis  *format.Genesis
	run      *record.Run
	watchers []*Watcher
	heads    sync.Map // the first certified head of each epoch
}

// Afar records a mesh that runs on other machines, until all its auditors have served the last epoch.
func Afar(ctx context.Context, log *record.Writer, g *format.Genesis, run *record.Run) {
	a := &afar{log: log, genesis: g, run: run, watchers: Roster(log, g)}
	var tasks sync.WaitGroup
	for _, w := range a.watchers {
		go w.follow(ctx, time.Second, func(epoch int, head []byte) { a.gotHead(ctx, w, epoch, head) })
		tasks.Go(func() { a.collectReceipts(ctx, w) })
	}
	for epoch := 1; epoch <= run.Epochs; epoch++ {
		tasks.Go(func() { a.collectEpoch(ctx, epoch) })
	}
	tasks.Wait()
}

func (a *afar) gotHead(ctx context.Context, w *Watcher, epoch int, data []byte) {
	if epoch == int(w.latest.Load()) {
		return
	}
	offer := &record.Served{Asked: a.log.Now(), File: record.Offer, Epoch: epoch}
	offer.Status, _ = getRange(ctx, fmt.Sprintf("%s/v1/epochs/%d/table", w.URL, epoch), 0, 1)
	if offer.Status == http.StatusOK || offer.Status == http.StatusNotFound {
		a.log.Write(record.Event{Machine: w.Seat, Served: offer})
	}
	a.learn(epoch, data)
}

func (a *afar) learn(epoch int, data []byte) {
	if _, known := a.heads.Load(epoch); !known {
		if head, err := a.genesis.OpenHead(data); err == nil {
			a.heads.Store(head.Epoch, head)
		}
	}
}

// charterOf returns an epoch's charter, or else the first. A receipt that does not hold under it is recorded whole.
func (a *afar) charterOf(epoch int) *format.Charter {
	if head, known := a.heads.Load(epoch - 2); known {
		return cmp.Or(a.genesis.Known(head.(*format.Head).After.Charter), a.genesis.Charter)
	}
	return a.genesis.Charter
}

// collectReceipts asks for each receipt soon after its slot, while a crash could
// still lose it. It asks once more when the auditor has that epoch's verdict.
func (a *afar) collectReceipts(ctx context.Context, w *Watcher) {
	slots := a.genesis.Schedule.Slots
	slot := a.genesis.Start(2).Sub(a.genesis.Start(1)) / time.Duration(slots)
	pace, asked := min(slot, 6*time.Second), 0
	var missing []int // slots, counted from the first of the run
	for sleep(ctx, pace/2+rand.N(pace)) {
		latest := int(w.latest.Load())
		due := min(a.run.Epochs*slots, int(a.log.Now().Sub(a.genesis.Start(1).Add(a.genesis.Charter.AnswerTime()+time.Second))/slot))
		missing = slices.DeleteFunc(missing, func(i int) bool {
			return i/slots < latest && a.receipt(ctx, w, 1+i/slots, i%slots) != 0
		})
		for ; asked < due; asked++ {
			if a.receipt(ctx, w, 1+asked/slots, asked%slots) != http.StatusOK {
				missing = append(missing, asked)
			}
		}
		if latest >= a.run.Epochs && asked == a.run.Epochs*slots && len(missing) == 0 {
			return
		}
	}
}

func (a *afar) receipt(ctx context.Context, w *Watcher, epoch, slot int) (status int) {
	served := &record.Served{Asked: a.log.Now(), File: record.Receipt, Epoch: epoch}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	served.Status, served.Data = Get(ctx, fmt.Sprintf("%s/v1/receipts/%d/%d", w.URL, epoch, slot))
	if served.Status == http.StatusOK {
		if receipt, err := a.genesis.OpenReceipt(a.charterOf(epoch), served.Data); err == nil {
			served.Verified, served.Receipt, served.Data = true, receipt, nil
		}
		a.log.Write(record.Event{Machine: w.Seat, Served: served})
	}
	return served.Status
}

// collectEpoch verifies an epoch's files from a few auditors, once clients have had their turn. The witness keeps their abstract.
func (a *afar) collectEpoch(ctx context.Context, epoch int) {
	for got := 0; got < sources && sleep(ctx, time.Second); {
		w := a.watchers[rand.N(len(a.watchers))]
		if int(w.latest.Load()) < epoch || !sleep(ctx, min(4*time.Second, a.genesis.Charter.AnswerTime())) {
			continue
		}
		if v, err := w.Verdict(ctx, epoch); err == nil { // the record has any file that was false
			a.heads.LoadOrStore(epoch, v.Head)
			v.Record()
			got++
		}
	}
}
