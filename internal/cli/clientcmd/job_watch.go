package clientcmd

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// batchWatch follows the verdicts for a batch. It sees that they count its records, and it
// withdraws the results of providers that they convict. Its methods must not overlap.
type batchWatch struct {
	batch *jobBatch

	uncounted []client.JobRecord
	reminded  client.Epoch // the last verdict that uncounted was compared with
	givenUp   error        // why some records will never be counted

	convictions *client.Convictions          // nil until the batch has a result
	names       map[string]client.ProviderID // of the convicted providers
}

// during looks at the latest verdict once a slot, until work returns.
func (w *batchWatch) during(ctx context.Context, work func() error) error {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	watcher.Go(func() {
		for wait.For(ctx, w.batch.client.Genesis().Schedule.SlotLength()) {
			_ = w.look(ctx) // The batch looks once more before it ends, and reports what fails then.
		}
	})
	return work()
}

// look acts on the latest verdict. It returns nil only if no result that stands is from a convicted provider.
func (w *batchWatch) look(ctx context.Context) error {
	b := w.batch
	b.mu.Lock()
	w.uncounted, b.handedOver = append(w.uncounted, b.handedOver...), nil
	oldest, anyResult := b.results.oldestVerdict()
	b.mu.Unlock()
	if !anyResult && len(w.uncounted) == 0 {
		return nil
	}
	v, err := b.client.Latest(ctx)
	if err == nil {
		w.remind(ctx, v)
		err = v.Unconfirmed
	}
	if err == nil && anyResult {
		err = w.learnConvictions(ctx, v, oldest+1)
	}
	if err != nil {
		return fmt.Errorf("cannot tell whether a provider of these results has been convicted: %w", err)
	}
	return w.withdraw()
}

// remind hands the records that v should have counted to other auditors.
func (w *batchWatch) remind(ctx context.Context, v *client.Verdict) {
	if v.Epoch == w.reminded {
		return
	}
	b := w.batch
	var err error
	w.uncounted, err = v.Remind(ctx, b.key, b.job.Sent(), w.uncounted)
	if errors.Is(err, client.ErrUncounted) {
		w.givenUp = errors.Join(w.givenUp, err)
	} else if err != nil && ctx.Err() == nil {
		b.progress(fmt.Sprint("cannot hand uncounted job records to other auditors yet: ", err))
	}
	if ctx.Err() == nil {
		w.reminded = v.Epoch
	}
}

// learnConvictions makes w.convictions cover the verdicts from an epoch up to v.
func (w *batchWatch) learnConvictions(ctx context.Context, v *client.Verdict, from client.Epoch) error {
	known := w.convictions
	if known == nil || from < known.From {
		known = &client.Convictions{From: from, To: from - 1}
	}
	added, err := v.Convictions(ctx, known.To+1)
	if err != nil {
		return err
	}
	if w.names == nil {
		w.names = map[string]client.ProviderID{}
	}
	for _, wrong := range added.Wrong {
		row, err := v.Provider(ctx, wrong.Record.Provider)
		if err != nil {
			return err
		}
		w.names[row.Name] = row.ID
		if !slices.ContainsFunc(known.Wrong, func(old client.WrongJob) bool { return old.Record.Provider == row.ID && old.Caught == wrong.Caught }) {
			known.Wrong = append(known.Wrong, wrong)
		}
	}
	known.To, known.Missing = max(known.To, v.Epoch), append(known.Missing, added.Missing...)
	w.convictions = known
	return nil
}

// against returns the conviction that puts a result in doubt, or nil.
func (w *batchWatch) against(result jobResult) *client.WrongJob {
	if result.providerID != nil {
		return w.convictions.Against(*result.providerID, result.verdict)
	}
	if id, convicted := w.names[result.provider]; convicted {
		return w.convictions.Against(id, result.verdict)
	}
	return nil
}

// withdraw takes back the results of convicted providers, and gives their jobs to the batch to run again.
func (w *batchWatch) withdraw() error {
	if w.convictions == nil {
		return nil
	}
	b := w.batch
	b.mu.Lock()
	defer b.mu.Unlock()
	counts := map[string]int{}
	for name, result := range b.results.standing {
		wrong := w.against(result)
		if wrong == nil {
			continue
		}
		if err := b.results.withdraw(result, wrong); err != nil {
			return err
		}
		counts[result.provider]++
		if b.listed[name] {
			b.count(result.failed, -1)
			b.withdrawn = append(b.withdrawn, result.job)
		}
	}
	for _, provider := range slices.Sorted(maps.Keys(counts)) {
		b.notice(fmt.Sprintf("Auditors have convicted %s of a wrong result. Its %d results are withdrawn, and those jobs run elsewhere.", provider, counts[provider]))
	}
	if missing := w.convictions.Missing; len(missing) > 0 {
		return exit.NegativeError(fmt.Errorf("no server keeps verdicts %d to %d, which may have convicted a provider of these results; "+
			"name a mirror that has them with --server, or run the jobs again with another --out", slices.Min(missing), slices.Max(missing)))
	}
	return b.results.sync()
}

// warnOfLaterConvictions says from when a check of the results will be worth most, unless that time has come.
func (w *batchWatch) warnOfLaterConvictions() {
	var settled client.Epoch
	for _, result := range w.batch.results.standing {
		settled = max(settled, result.due+docket.ConvictedWithin)
	}
	if w.convictions != nil && w.convictions.To < settled {
		w.batch.notice(fmt.Sprintf("Auditors may still convict a provider of these results. Run the same command again after verdict %d to check.", settled))
	}
}

// oldestVerdict returns the earliest verdict that chose the provider of a result, if there is any result.
func (r *jobResults) oldestVerdict() (oldest client.Epoch, found bool) {
	for _, result := range r.standing {
		if !found || result.verdict < oldest {
			oldest, found = result.verdict, true
		}
	}
	return oldest, found
}
