package inspector

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/pauses"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Once runs each test that a provider can be given, one after the other. That proves little either way, so it leads to
// no penalty. After a failure the folder's service tests the provider sooner. The tests draw copies at random if item is nil.
func Once(ctx context.Context, a *archive.Archive, h *health.Health, fetcher *fetch.Fetcher, p mesh.ProviderID, item *mesh.ItemID) (seen []Seen, err error) {
	if err := errors.Join(a.LoadKey(), a.Version.KeepItems()); err != nil {
		return nil, err
	}
	if !a.May(mesh.MayInspect) {
		return nil, errors.New("this key may not inspect; that takes one of the duty operator, service or inspector")
	}
	v, random := &view{Version: a.Version, health: h}, secretRandom()
	v.sort(nil)
	if item != nil {
		it, err := archive.ListedIn(a.Version, *item)
		if err != nil {
			return nil, err
		} else if holder, holds := it.Holder(p); !holds || it.Size == 0 || !v.owes(it.ID, holder) {
			return nil, fmt.Errorf("%s has no copy of that item that is due and passes", v.Providers()[p].Name)
		}
		v.chosen = map[mesh.ProviderID]inspect.Copy{p: {At: v.source(p), Item: it.ID, Size: it.Size}}
	}
	tester := &inspect.Tester{Mesh: a.Genesis.ID(), Secret: a.Secret, Fetcher: fetcher, Charter: v.Charter(), Answer: v.Charter().Params.AnswerTime()}
	var tasks []*task
	for _, test := range []rule.Test{rule.Witness, rule.Download, rule.Hash} {
		if t := v.task(tester, p, test, 0, nil, random); t != nil {
			tasks = append(tasks, t)
		}
	}
	// The pause goes last, since it outlasts its test.
	if planned := pauses.Alone(groups{view: v, random: random}, p); planned != nil {
		tasks = append(tasks, v.pauseTask(planned, tester, random))
	}
	if len(tasks) == 0 {
		return nil, fmt.Errorf("%s has no copy that is due and passes, so there is nothing to test", v.Providers()[p].Name)
	}
	for _, t := range tasks {
		result := t.run(ctx)[0]
		o := t.observation(0, result)
		if seen = append(seen, seenOf(o, result.Detail, time.Now())); o.Failed() {
			transfer.NoteFailedRead(a, p)
		}
	}
	return seen, ctx.Err()
}
