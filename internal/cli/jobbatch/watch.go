package jobbatch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/display"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// leastLookPause is the time between two looks that are made since cheats were caught.
const leastLookPause = 2 * time.Second

// batchWatch follows the verdicts for a batch. It sees that they count its records, disputes the wrong
// results that it has found, and withdraws the other results of cheats. Its methods must not overlap.
type batchWatch struct {
	batch  *jobBatch
	cheats knownCheats

	uncounted  []handedRecord
	reminded   client.Epoch // the last verdict that uncounted was compared with
	givenUp    error        // why some records will never be counted
	undisputed error        // why auditors lack a dispute, as of the last look
}

// A handedRecord is one that auditors were given, with its job's line of the list.
type handedRecord struct {
	record client.JobRecord
	entry  Entry
}

// during looks at the latest verdict once a slot, and when a cheat is caught, until work returns.
func (w *batchWatch) during(ctx context.Context, work func() error) error {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	slot := w.batch.client.Genesis().Schedule.SlotLength()
	watcher.Go(func() {
		for wait.For(ctx, min(slot/2, leastLookPause)) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(slot - min(slot/2, leastLookPause)):
			case <-w.batch.caughtOne:
			}
			_ = w.look(ctx) // The batch looks once more before it ends, and reports what fails then.
		}
	})
	return work()
}

// look acts on the latest verdict. It returns nil only if no result that stands is from a known cheat.
func (w *batchWatch) look(ctx context.Context) error {
	b := w.batch
	b.mu.Lock()
	w.uncounted, b.handedOver = append(w.uncounted, b.handedOver...), nil
	from, caught := b.results.convictionsMatterFrom(), maps.Clone(b.results.caught)
	b.mu.Unlock()
	if from == 0 && len(w.uncounted)+len(caught) == 0 {
		return nil
	}
	v, err := b.client.Latest(ctx)
	if err == nil {
		w.remind(ctx, v)
		err = v.Unconfirmed
	}
	if err == nil {
		err = w.cheats.learn(ctx, v, from, caught)
	}
	if err != nil {
		return fmt.Errorf("cannot tell whether a provider of these results has been convicted: %w", err)
	}
	err = w.withdraw()
	w.undisputed = w.cheats.dispute(ctx, v, b.key)
	return errors.Join(err, w.cheats.gap())
}

// remind hands the records that v should have counted to other auditors.
func (w *batchWatch) remind(ctx context.Context, v *client.Verdict) {
	if v.Epoch == w.reminded {
		return
	}
	b := w.batch
	byProgram, entries := map[client.Hash][]client.JobRecord{}, map[client.Hash]Entry{}
	for _, handed := range w.uncounted { // A line with long arguments has a manifest of its own.
		byProgram[handed.record.Module], entries[handed.record.Module] = append(byProgram[handed.record.Module], handed.record), handed.entry
	}
	w.uncounted = nil
	for program, records := range byProgram {
		left, err := v.Remind(ctx, b.key, entries[program].job(b.job).Sent(), records)
		for _, rec := range left {
			w.uncounted = append(w.uncounted, handedRecord{rec, entries[program]})
		}
		if errors.Is(err, client.ErrUncounted) {
			w.givenUp = client.ErrUncounted
		} else if err != nil && ctx.Err() == nil {
			b.Progress(fmt.Sprint("cannot hand uncounted job records to other auditors yet: ", err))
		}
	}
	if ctx.Err() == nil {
		w.reminded = v.Epoch
	}
}

// withdraw takes back the results of cheats, and gives their jobs to the batch to run again.
func (w *batchWatch) withdraw() error {
	b := w.batch
	b.mu.Lock()
	defer b.mu.Unlock()
	counts := map[string]int{}
	for name, result := range b.results.standing {
		why, found := w.cheats.against(result)
		if !found {
			continue
		}
		if err := b.results.withdraw(result, why, nil, b.folders); err != nil {
			return err
		}
		counts[why.String()]++
		if b.listed[name] {
			b.count(result, -1)
			b.withdrawn = append(b.withdrawn, result.job)
		}
	}
	for _, why := range slices.Sorted(maps.Keys(counts)) {
		b.Notice(fmt.Sprintf("%d results are withdrawn, since %s. Those jobs run elsewhere.", counts[why], display.Printable(why)))
	}
	return b.results.sync()
}

// warnOfWhatIsOpen says from when a check of the results will be worth most, unless that time has come.
func (w *batchWatch) warnOfWhatIsOpen() {
	b := w.batch
	if w.undisputed != nil {
		b.Notice(fmt.Sprintf("warning: %v\n'auditmesh job check %s' tries again.", w.undisputed, b.Out))
	}
	if settled := b.results.settledBy(); w.cheats.convictions != nil && w.cheats.convictions.To < settled {
		b.Notice(fmt.Sprintf("Auditors may still convict a provider of these results. Run 'auditmesh job check' or this command again after verdict %d.", settled))
	}
}
