package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// exacting needs of a view what a real re-run does.
func exacting(view jobView, rec *job.Record) error {
	if _, found, _ := view.Catalog.Item(rec.Input); !found {
		return errors.New("no such item")
	}
	return rec.Check(view.Charter.Params)
}

func TestAJobIsJudgedByWhatItsClientCouldRightlyHaveUsed(t *testing.T) {
	const runs, undecided, dismissed = "run", "left undecided", "dismissed"
	items := catalogtest.Items(3, 1, 1)
	dropped, kept, placed := items[0], items[1], items[2]
	oldClient, newClient, oldKey, newKey := meshtest.Key("old client"), meshtest.Key("new client"), catalogtest.ProviderKey(0), meshtest.Key("new")
	founders := meshtest.New(7)
	founders.Genesis.Charter.Clients = []mesh.Client{{Name: "lab", Key: oldClient.Public().Sign}}
	m := catalogtest.Found(t, founders, catalogtest.WithJobs(catalogtest.Providers(1)), items[:2])
	charter, provider, high := *m.Version.Charter(), m.Version.Providers()[0], m.Genesis.Charter.Params.JobOutputBytes
	charter.Clients, charter.Params.JobOutputBytes = []mesh.Client{{Name: "lab", Key: newClient.Public().Sign}}, high/2
	provider.Key = newKey.Public().Sign
	changed := m.Change(t, catalog.Draft{
		Charter: &charter, Providers: []catalog.Provider{provider}, Items: slices.Values(items[2:]), Drop: []mesh.ItemID{dropped.ID},
	})
	// Verdict 2 adopts all that, so it is in force from epoch 4.
	headers := []verdict.Header{verdict.Origin(m.Genesis).Header}
	headers = append(headers, headers[0].Successor(mesh.Hash{}, m.Genesis.Catalog, mesh.Hash{}))
	for e := 1; e < 9; e++ {
		headers = append(headers, headers[e].Successor(mesh.Hash{}, changed.Ref(), changed.CharterHash()))
	}
	for name, tc := range map[string]struct {
		client, provider *keys.Secret
		input            catalog.Item
		output           uint64
		ran, now, final  mesh.Epoch
		forgotten        bool
		want             string
	}{
		"a key that is adopted and not yet planned": {oldClient, newKey, kept, high, 3, 3, 2, false, runs},
		"an item that is not yet planned":           {oldClient, oldKey, placed, high, 3, 3, 2, false, runs},
		"a limit that has just been lowered":        {newClient, newKey, kept, high, 4, 4, 3, false, runs},
		"keys, limit and item that have since gone": {oldClient, oldKey, dropped, high, 2, 5, 4, false, runs},
		"a verdict that this auditor awaits":        {oldClient, newKey, kept, high, 3, 3, 1, false, undecided},
		"a verdict that it does not have":           {oldClient, oldKey, kept, high, 2, 5, 4, true, undecided},
		"a provider's key that was long retired":    {newClient, oldKey, kept, high / 2, 8, 8, 7, false, dismissed},
		"a client's key that was long retired":      {oldClient, newKey, kept, high / 2, 8, 8, 7, false, dismissed},
		"a limit that was lowered long before":      {newClient, newKey, kept, high, 8, 8, 7, false, undecided},
	} {
		config := setup(m, 0)
		config.View = func(e mesh.Epoch, seq uint64) (View, error) {
			if seq == 0 {
				seq = headers[e].Terms.Catalog.Seq
			}
			v := must(m.Store.At(seq))
			return View{Catalog: v, Charter: v.Charter()}, nil
		}
		d := NewDesk(config)
		d.Learn(verdict.NewTable(headers[tc.final], nil), new(docket.State))
		must(d.Open(tc.now, 0))
		program := job.Program{Client: job.Tag(tc.client.Public().Sign), OutputBytes: tc.output}
		rec := job.Sign(tc.provider, m.Genesis.ID(), program.On(tc.ran, 0, tc.input.ID, tc.input.Size), job.Digest{2})
		must(0, rec.Countersign(tc.client, m.Genesis.ID(), tc.ran))
		terms := d.jobTerms()
		terms.header = func(e mesh.Epoch) (*verdict.Header, error) {
			if tc.forgotten || e > tc.final {
				return nil, fmt.Errorf("head %d: %w", e, fs.ErrNotExist)
			}
			return &headers[e], nil
		}
		view, err := terms.viewFor(&rec)
		if err == nil {
			err = exacting(view, &rec)
		}
		if (err == nil) != (tc.want == runs) || errors.Is(err, rerun.ErrUnsigned) != (tc.want == dismissed) {
			t.Errorf("%s: the job is not %s: %v", name, tc.want, err)
		}
	}
}
