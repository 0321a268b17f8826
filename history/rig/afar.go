package rig

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// sources is how many auditors each table and input set is fetched from.
const sources = 2

// afar watches a mesh too large to fetch everything from everyone. Each auditor
// is asked for its heads and receipts, and whether it has each table.
type afar struct {
	*Outsider
	watchers []*watcher
	heads    sync.Map // the first certified head of each epoch
}

// WatchFromAfar records a mesh that runs on other machines, until all its auditors
// have served the last epoch or have had their time.
func (o *Outsider) WatchFromAfar(ctx context.Context, genesis string) error {
	o.Run.Afar, o.Scenario.Think = true, 300*time.Millisecond
	if err := o.begin(ctx, genesis); err != nil {
		return err
	}
	ctx, stop := context.WithDeadline(ctx, o.genesis.Cutoff(o.Run.Epochs).Add(o.plan.Patience))
	defer stop()
	a := &afar{Outsider: o, watchers: o.watchers()}
	var finite, endless errgroup.Group
	for _, w := range a.watchers {
		go w.follow(ctx, time.Second, func(epoch int, head []byte) { a.gotHead(ctx, w, epoch, head) })
		finite.Go(func() error { a.collectReceipts(ctx, w); return nil })
	}
	for epoch := 1; epoch <= o.Run.Epochs; epoch++ {
		finite.Go(func() error { return a.collectEpoch(ctx, epoch) })
	}
	for range o.Scenario.Clients {
		endless.Go(func() error { return o.useMesh(ctx) })
	}
	finite.Go(func() error { return o.recompute(ctx) })
	err := finite.Wait()
	if stop(); err != nil {
		return err
	}
	return endless.Wait()
}

func (a *afar) gotHead(ctx context.Context, w *watcher, epoch int, data []byte) {
	if epoch == int(w.latest.Load()) {
		return
	}
	offer := &record.Served{Asked: a.log.Now(), File: record.Offer, Epoch: epoch}
	offer.Status, _ = getRange(ctx, fmt.Sprintf("%s/v1/epochs/%d/table", w.url, epoch), 0, 1)
	if offer.Status == http.StatusOK || offer.Status == http.StatusNotFound {
		a.log.Write(record.Event{Machine: w.seat, Served: offer})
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
func (a *afar) collectReceipts(ctx context.Context, w *watcher) {
	slots := a.genesis.Schedule.Slots
	slot := a.genesis.Start(2).Sub(a.genesis.Start(1)) / time.Duration(slots)
	pace, asked := min(slot, 6*time.Second), 0
	var missing []int // slots, counted from the first of the run
	for sleep(ctx, pace/2+rand.N(pace)) {
		latest := int(w.latest.Load())
		due := min(a.Run.Epochs*slots, int(a.log.Now().Sub(a.genesis.Start(1).Add(a.genesis.Charter.AnswerTime()+time.Second))/slot))
		missing = slices.DeleteFunc(missing, func(i int) bool {
			return i/slots < latest && a.receipt(ctx, w, 1+i/slots, i%slots) != 0
		})
		for ; asked < due; asked++ {
			if a.receipt(ctx, w, 1+asked/slots, asked%slots) != http.StatusOK {
				missing = append(missing, asked)
			}
		}
		if latest >= a.Run.Epochs && asked == a.Run.Epochs*slots && len(missing) == 0 {
			return
		}
	}
}

func (a *afar) receipt(ctx context.Context, w *watcher, epoch, slot int) (status int) {
	served := &record.Served{Asked: a.log.Now(), File: record.Receipt, Epoch: epoch}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	served.Status, served.Data = get(ctx, fmt.Sprintf("%s/v1/receipts/%d/%d", w.url, epoch, slot))
	if served.Status == http.StatusOK {
		if receipt, err := a.genesis.OpenReceipt(a.charterOf(epoch), served.Data); err == nil {
			served.Verified, served.Receipt, served.Data = true, receipt, nil
		}
		a.log.Write(record.Event{Machine: w.seat, Served: served})
	}
	return served.Status
}

// collectEpoch fetches an epoch's files from a few auditors, once clients have had their turn.
func (a *afar) collectEpoch(ctx context.Context, epoch int) error {
	for got := 0; got < sources && sleep(ctx, time.Second); {
		w := a.watchers[rand.N(len(a.watchers))]
		if int(w.latest.Load()) < epoch || !sleep(ctx, min(4*time.Second, a.genesis.Charter.AnswerTime())) {
			continue
		}
		a.learn(epoch, w.fetch(ctx, record.Head, epoch, fmt.Sprintf("epochs/%d/head", epoch)))
		if head, known := a.heads.Load(epoch); known {
			verified, err := a.collectFiles(ctx, w, head.(*format.Head), got == 0)
			if err != nil {
				return err
			} else if verified {
				got++
			}
		}
	}
	return nil
}

// collectFiles reports whether an auditor gave a true table and input set. It records any that is false whole.
func (a *afar) collectFiles(ctx context.Context, w *watcher, head *format.Head, first bool) (verified bool, err error) {
	fetch := func(file string) *record.Served {
		served := &record.Served{Asked: a.log.Now(), File: file, Epoch: head.Epoch}
		served.Status, served.Data = get(ctx, fmt.Sprintf("%s/v1/epochs/%d/%s", w.url, head.Epoch, file))
		return served
	}
	tableFile, inputsFile := fetch(record.Table), fetch(record.Inputs)
	table, badTable := format.OpenTable(head, tableFile.Data)
	inputs, badInputs := a.genesis.OpenInputs(head, inputsFile.Data)
	tableFile.Verified, inputsFile.Verified = badTable == nil, badInputs == nil
	if verified = tableFile.Verified && inputsFile.Verified; verified && first {
		tableFile.Abstract, inputsFile.Abstract, err = record.Abstracts(a.genesis, head, table, inputs)
	}
	for _, served := range []*record.Served{tableFile, inputsFile} {
		if served.Verified {
			served.Data = nil
		}
		if served.Status == http.StatusOK {
			a.log.Write(record.Event{Machine: w.seat, Served: served})
		}
	}
	return verified, err
}
