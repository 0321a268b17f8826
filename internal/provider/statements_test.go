package provider

import (
	"errors"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestADaemonDisownsAnAdmissionThatItHasNotMade(t *testing.T) {
	o := startOwning(t)
	test := func(a batch.Admission) error {
		slices.SortFunc(a.Items, catalog.CompareIDs)
		_, _, err := fetcher.Testing(&a).Challenge(t.Context(), o.source, o.id(0), 50_000, 0, 1)
		return err
	}
	o.remove(0)
	o.serves(o.data[0])
	o.expectAdmitted("after a read met a missing copy", o.id(0))
	own := batch.Admission{Items: []mesh.ItemID{o.id(0)}}
	withdrawal := batch.Admission{Items: own.Items, Catalog: batch.Withdrawal}
	if err := test(own); !errors.Is(err, fetch.ErrMissing) {
		t.Errorf("its own admission gives %v", err)
	}
	for _, foreign := range []batch.Admission{{Items: []mesh.ItemID{o.id(0), o.id(1)}}, withdrawal} {
		if err := test(foreign); !errors.Is(err, fetch.ErrDisowned) {
			t.Errorf("%+v, tested on the copy that is really lost, gives %v", foreign, err)
		}
	}
	o.add(o.data[0])
	o.nextEpoch(o.id(0))
	o.expectAdmitted("after a repair")
	if err := test(withdrawal); err != nil {
		t.Errorf("its own withdrawal gives %v", err)
	}
}

func TestADaemonThatDoesNotOwnUpDisownsNothing(t *testing.T) {
	id := content.ID([]byte("absent"))
	d := start(t, func(*Config) {})
	d.add(randomBytes(1, 10))
	_, _, err := fetcher.Testing(&batch.Admission{Items: []mesh.ItemID{id}}).Challenge(t.Context(), d.source, id, 6, 0, 1)
	if !errors.Is(err, fetch.ErrMissing) {
		t.Errorf("the test gives %v", err)
	}
}

func TestADaemonOwnsItsAdmissionAfterARestart(t *testing.T) {
	o := startOwning(t)
	o.remove(0)
	o.serves(o.data[0])
	o.expectAdmitted("after a read met a missing copy", o.id(0))
	again := start(t, func(c *Config) { c.Store, c.Notes = o.config.Store, o.config.Notes })
	again.newAdmitter(o.fakeVerdicts, o.admitter.schedule, o.admitter.log)
	for lost, want := range map[mesh.ItemID]error{o.id(0): fetch.ErrMissing, o.id(1): fetch.ErrDisowned} {
		_, _, err := fetcher.Testing(&batch.Admission{Items: []mesh.ItemID{lost}}).Challenge(t.Context(), again.source, o.id(0), 50_000, 0, 1)
		if !errors.Is(err, want) {
			t.Errorf("the test gives %v, want %v", err, want)
		}
	}
}
