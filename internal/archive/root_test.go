package archive_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/deliver"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// offline returns the fixture's folder as a later command finds it, once the root key has left the machine.
func offline(f *archivetest.Fixture) *archive.Archive {
	check(f.T, errors.Join(f.ForgetRoot(), f.Close()))
	a := must(archive.Open(f.Dir, ""))
	f.T.Cleanup(func() { a.Close() })
	return a
}

func TestARealMeshKeepsItsRootOnlyUntilItHasStarted(t *testing.T) {
	t.Parallel()
	for _, test := range []bool{false, true} {
		f := archivetest.NewFixture(t, 0)
		must(founding.Found(f.Archive, founding.Founding{Name: "m", Test: test}))
		if must(deliver.ForgetRootOnceStarted(f.Archive)) {
			t.Fatal("the root is gone before the founding word is given")
		}
		check(t, f.RemoveNote("founding-word"))
		if must(deliver.ForgetRootOnceStarted(f.Archive)); f.KeepsRoot() != test {
			t.Errorf("a test: %v, and the root is kept: %v", test, f.KeepsRoot())
		}
	}
}

func TestThePhraseAloneReplacesALostKeyAndOpensTheNames(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	before, next := must(f.NamesKeys()), meshtest.Key("next")
	a := offline(f)
	a.KeyPath += ".lost"
	if err := a.RotateKey(next); !errors.Is(err, archive.ErrNeedsRoot) {
		t.Fatalf("with no phrase: %v", err)
	}
	a.Phrase = func() (keys.Phrase, error) { return keys.NewPhrase(), nil }
	wantError(t, a.RotateKey(next), "phrase of another archive")
	a.Phrase = func() (keys.Phrase, error) { return f.NewPhrase, nil }
	check(t, a.RotateKey(next))
	after := must(a.NamesKeys())
	if len(after) != 2 || after[1] != before[0] {
		t.Errorf("the new key has %d keys of names", len(after))
	}
	if a.Secret = f.Secret; slices.Contains(must(a.NamesKeys()), after[0]) {
		t.Error("the old key can read later names")
	}
}

func TestAnInspectorAndARevokedDepositorCannotReadNewNames(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	depositor, inspector := meshtest.Key("depositor"), meshtest.Key("inspector")
	readsNewest := func(secret *keys.Secret) bool {
		f.Secret = nil
		newest := must(f.NamesKeys())[0]
		f.Secret = secret
		return slices.Contains(must(f.NamesKeys()), newest)
	}
	check(t, f.ChangeKeys(func(e *archive.KeyEdit) error {
		return e.Add(must(archive.NewWorkingKey("d", depositor.Public().Sign, archive.Depositor)), must(archive.NewWorkingKey("i", inspector.Public().Sign, archive.Inspector)))
	}))
	if !readsNewest(depositor) || readsNewest(inspector) {
		t.Error("the wrong keys read the names")
	}
	check(t, f.ChangeKeys(func(e *archive.KeyEdit) error { e.Remove(depositor.Public().Sign); return nil }))
	if readsNewest(depositor) {
		t.Error("a depositor that is gone reads new names")
	}
}

func TestAWorkingKeyCarriesScheduledParametersAlongAndMakesRoomWithoutTheRoot(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	must(founding.Found(f.Archive, founding.Founding{Name: "m", Params: map[string]uint64{"batch_providers": 1000}}))
	check(t, f.SetParams(map[string]uint64{"rerun_percent": 20}, 500))
	a := offline(f)
	check(t, a.Begin())
	check(t, a.Commit(catalog.Draft{Providers: catalogtest.Providers(1001)}))
	check(t, a.Commit(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: mesh.ItemID{1}, Size: 1})}))
	o := must(a.Outlook())
	if o.Charter.Params.RerunPercent == 20 || o.Scheduled == nil || o.Scheduled.From != 500 || min(o.Charter.Params.BatchProviders, o.Scheduled.Params.BatchProviders) < 1001 {
		t.Errorf("the outlook is %+v, and then %+v", o.Charter.Params, o.Scheduled)
	}
	if err := a.SetParams(map[string]uint64{"rerun_percent": 30}, 0); !errors.Is(err, archive.ErrNeedsRoot) {
		t.Errorf("other parameters: %v", err)
	}
}

// Any working key can write what the next change owes.
func TestTheRootIsNotTrickedIntoSigningParametersThatAThiefSaysAreOwed(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	harmful := f.Version.Charter().Params
	harmful.JobRewardPercent = 100
	check(t, f.SignOwing(catalog.Draft{}, settings.Owed{Params: []settings.Scheduled{{Params: harmful}}}))
	check(t, f.SetParams(map[string]uint64{"rerun_percent": 20}, 0))
	if got := f.Version.Charter().Params; got.JobRewardPercent == 100 || got.RerunPercent != 20 {
		t.Errorf("the parameters are %+v", got)
	}
}
