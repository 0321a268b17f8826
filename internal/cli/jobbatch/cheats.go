package jobbatch

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
	"github.com/auditmesh/auditmesh/internal/format/job"
)

// disputesAtOnce is how many disputes are sent at the same time.
const disputesAtOnce = 16

// knownCheats has the providers whose results are in doubt: those that verdicts have convicted, and those that this machine has caught.
type knownCheats struct {
	convictions *client.Convictions                    // nil until learn has had a verdict to begin at
	caught      map[client.ProviderID]client.JobRecord // with a wrong result of each
	names       map[client.ProviderID]string
	// disputed is the last verdict after which each that was caught needed no further dispute.
	disputed map[client.ProviderID]client.Epoch
}

// A doubt is why a result does not stand.
type doubt struct {
	provider  client.ProviderID
	name      string
	convicted client.Epoch // 0 if only this machine has caught the provider
}

func (d doubt) String() string {
	if d.convicted == 0 {
		return fmt.Sprintf("this machine caught %s with a wrong result", d.name)
	}
	return fmt.Sprintf("verdict %d convicted %s of a wrong result", d.convicted, d.name)
}

// learn makes the convictions cover the verdicts from an epoch up to v, unless that epoch is 0. It keeps caught.
func (k *knownCheats) learn(ctx context.Context, v *client.Verdict, from client.Epoch, caught map[client.ProviderID]client.JobRecord) error {
	k.caught = caught
	for p := range caught {
		if err := k.learnName(ctx, v, p); err != nil {
			return err
		}
	}
	if from == 0 {
		return nil
	}
	known := k.convictions
	if known == nil || from < known.From {
		known = &client.Convictions{From: from, To: from - 1}
	}
	added, err := v.Convictions(ctx, known.To+1)
	if err != nil {
		return err
	}
	for _, wrong := range added.Wrong {
		p := wrong.Record.Provider
		if err := k.learnName(ctx, v, p); err != nil {
			return err
		}
		if !slices.ContainsFunc(known.Wrong, func(old client.WrongJob) bool { return old.Record.Provider == p && old.Caught == wrong.Caught }) {
			known.Wrong = append(known.Wrong, wrong)
		}
	}
	known.To, known.Missing = max(known.To, v.Epoch), append(known.Missing, added.Missing...)
	k.convictions = known
	return nil
}

func (k *knownCheats) learnName(ctx context.Context, v *client.Verdict, p client.ProviderID) error {
	if k.names[p] != "" {
		return nil
	}
	row, err := v.Provider(ctx, p)
	if err != nil {
		return err
	}
	if k.names == nil {
		k.names = map[client.ProviderID]string{}
	}
	k.names[p] = row.Name
	return nil
}

// against returns what puts a result in doubt, if anything does. One cheat among its providers is enough, since it then has too few.
func (k *knownCheats) against(result jobResult) (_ doubt, found bool) {
	if result.ranHere {
		return doubt{}, false
	}
	providers := result.providers
	if len(providers) == 0 {
		for p, name := range k.names {
			if name == result.provider {
				providers = append(providers, p)
			}
		}
	}
	for _, p := range providers {
		if k.convictions != nil {
			if wrong := k.convictions.Against(p, result.verdict); wrong != nil {
				return doubt{p, k.names[p], wrong.Caught}, true
			}
		}
		if _, caught := k.caught[p]; caught {
			return doubt{provider: p, name: k.names[p]}, true
		}
	}
	return doubt{}, false
}

// gap returns an error if some convictions may be unknown.
func (k *knownCheats) gap() error {
	if k.convictions == nil || len(k.convictions.Missing) == 0 {
		return nil
	}
	missing := k.convictions.Missing
	return exit.NegativeError(fmt.Errorf("no server keeps verdicts %d to %d, which may have convicted a provider of these results; "+
		"name a mirror that has them with --server, or run the jobs again with another --out", slices.Min(missing), slices.Max(missing)))
}

// undisputed returns the wrong results that have not been disputed since v, and still can be.
func (k *knownCheats) undisputed(v *client.Verdict) (due []client.JobRecord) {
	for p, rec := range k.caught {
		convicted := k.convictions != nil && k.convictions.Against(p, rec.Epoch) != nil
		if !convicted && k.disputed[p] < v.Epoch && v.Epoch < rec.Epoch+job.MaxDelay {
			due = append(due, rec)
		}
	}
	return due
}

// dispute hands auditors a wrong result of each provider that was caught, once after each verdict, until it is barred or it is too late.
func (k *knownCheats) dispute(ctx context.Context, v *client.Verdict, key *client.Key) error {
	if k.disputed == nil {
		k.disputed = map[client.ProviderID]client.Epoch{}
	}
	var sends errgroup.Group
	var mu sync.Mutex
	sends.SetLimit(disputesAtOnce)
	for _, rec := range k.undisputed(v) {
		sends.Go(func() error {
			row, err := v.Provider(ctx, rec.Provider)
			if err == nil && row.BarredUntil == 0 {
				err = v.Dispute(ctx, key, rec)
			}
			if err != nil {
				return fmt.Errorf("cannot hand auditors the wrong result of %s: %w", k.names[rec.Provider], err)
			}
			mu.Lock()
			defer mu.Unlock()
			k.disputed[rec.Provider] = v.Epoch
			return nil
		})
	}
	return sends.Wait()
}
