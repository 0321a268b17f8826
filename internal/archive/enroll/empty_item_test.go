package enroll

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/request"
)

func (o *office) listEmptyItem(holders ...catalog.Holder) {
	must(0, o.Begin())
	must(0, o.Commit(catalog.Draft{Items: slices.Values([]catalog.Item{{ID: catalog.EmptyItem, Holders: holders}})}))
}

func TestALeaverThatHoldsOnlyTheEmptyItemStopsNoOtherRequest(t *testing.T) {
	t.Parallel()
	o := newOffice(t, nil)
	inv := o.invite(2)
	o.want(request.Done, "", o.joining("ann", inv))
	o.listEmptyItem(catalog.Holder{Provider: 0})

	answers, retired, err := Apply(o.Archive, []Asked{o.request("ann", request.Change{Leave: new(true)}), o.joining("bob", inv)}, o.judged)
	if err != nil || len(retired) > 0 || answers[0].Outcome != request.Done || answers[1].Outcome != request.Done {
		t.Fatalf("answers %v, retired %v, error %v", answers, retired, err)
	}
	o.listEmptyItem()
	if _, retired, err = Apply(o.Archive, nil, o.judged); err != nil || !slices.Equal(retired, []string{"ann"}) {
		t.Errorf("once its copy is released: retired %v, error %v", retired, err)
	}
}

func TestAVanishedHolderOfOnlyTheEmptyItemKeepsNoOtherInService(t *testing.T) {
	t.Parallel()
	o := newOffice(t, nil)
	inv := o.invite(2)
	o.want(request.Done, "", o.joining("ann", inv))
	o.want(request.Done, "", o.joining("bob", inv))
	o.listEmptyItem(catalog.Holder{Provider: 0})
	o.now = o.now.Add(60 * day)
	if retired, err := RetireVanished(o.Archive, o.Version.Providers()); err != nil || !slices.Equal(retired, []string{"bob"}) {
		t.Errorf("retired %v, error %v", retired, err)
	}
}
