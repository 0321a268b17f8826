package providercmd

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/provider/member"
)

// toldToDelete retires a provider, and reports whether its status, its page and its daemon say that it may delete its store.
func toldToDelete(t *testing.T, record settings.Member, state member.State) [3]bool {
	d := newFollowingDaemon(t)
	var emptied catalog.Draft
	d.need(d.published.Version.HeldBy(0, func(held catalog.Placement) error { emptied.Drop = append(emptied.Drop, held.Item); return nil }))
	slices.SortFunc(emptied.Drop, catalog.CompareIDs)
	d.published.Change(t, emptied)
	leaver, edits := d.published.Version.Providers()[0], settings.Edits{}
	leaver.Retired = true
	retired := catalog.Draft{Providers: []catalog.Provider{leaver}}
	edits.PutMember(0, record)
	d.need(edits.AddTo(&retired, d.published.Version))
	d.published.Change(t, retired)
	for range 4 {
		d.nextVerdict()
	}
	v := d.verdicts.newest.Load().Verdict
	d.verdicts.newest.Store(&ownVerdict{v, nil})

	var err error
	d.store.dir, state.Name, state.Mesh = t.TempDir(), leaver.Name, d.published.Genesis.ID()
	d.member, err = member.Create(d.store.dir, d.published.Genesis, catalogtest.ProviderKey(0))
	d.need(err)
	_, err = d.member.Update(func(s *member.State) { *s = state })
	d.need(err)

	status, err := (&memberFlags{dir: d.store.dir, client: d.verdicts.client, sender: &member.Sender{Folder: d.member}}).status(t.Context())
	d.need(err)
	page, err := shownDaemon{nil, d.providerServeFlags}.Standing(t.Context())
	d.need(err)
	var said strings.Builder
	news := &memberNews{providerServeFlags: d.providerServeFlags, cmd: new(cobra.Command)}
	news.cmd.Flags().Bool("json", false, "")
	news.cmd.SetOut(&said)
	news.cmd.SetErr(&said)
	news.watch(t.Context(), state)
	return [3]bool{status.MaySwitchOff, slices.Contains(page.Reasons, maySwitchOff), strings.Contains(said.String(), maySwitchOff)}
}

func TestOnlyAProviderThatCannotReturnIsToldToDeleteItsStore(t *testing.T) {
	asked := member.Request{Topic: member.Leave, Change: request.Change{Leave: new(true)}}
	granted, left := asked, settings.Member{Left: true}
	granted.Outcome = request.Done
	for name, c := range map[string]struct {
		record settings.Member
		state  member.State
		want   [3]bool
	}{
		"it has left":                    {left, member.State{Requests: []member.Request{granted}}, [3]bool{true, true, true}},
		"a person has retired it":        {want: [3]bool{true, true, false}},
		"it returned, and leaves again":  {record: left, state: member.State{URLIn: 99, Requests: []member.Request{granted}}},
		"its second leave has no answer": {record: left, state: member.State{Requests: []member.Request{asked}}},
		"it asks to join again":          {record: left, state: member.State{Requests: []member.Request{granted, {Topic: member.Join}}}},
		"it was retired for being off":   {record: settings.Member{Vanished: true}},
		"its address still has copies":   {record: settings.Member{Leaving: true}, state: member.State{Requests: []member.Request{granted}}},
	} {
		if got := toldToDelete(t, c.record, c.state); got != c.want {
			t.Errorf("%s: its status, its page and its daemon say %v", name, got)
		}
	}
}
