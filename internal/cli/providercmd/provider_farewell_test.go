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
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/member"
)

// retiredDaemon returns a daemon with a folder in some state, whose provider has been retired for four verdicts.
func retiredDaemon(t *testing.T, record settings.Member, state member.State) followingDaemon {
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
	return d
}

// toldToDelete reports whether the provider's status, its page and its daemon say that it may delete its store. The error is that of status.
func (d followingDaemon) toldToDelete() ([3]bool, error) {
	ctx := d.t.Context()
	status, failure := (&memberFlags{dir: d.store.dir, client: d.verdicts.client, sender: &member.Sender{Folder: d.member}}).status(ctx)
	page, err := shownDaemon{nil, d.providerServeFlags}.Standing(ctx)
	d.need(err)
	var said strings.Builder
	news := &memberNews{providerServeFlags: d.providerServeFlags, cmd: new(cobra.Command)}
	news.cmd.Flags().Bool("json", false, "")
	news.cmd.SetOut(&said)
	news.cmd.SetErr(&said)
	news.watch(ctx, status.State)
	return [3]bool{status.MaySwitchOff, slices.Contains(page.Reasons, maySwitchOff), strings.Contains(said.String(), maySwitchOff)}, failure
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
		if got, err := retiredDaemon(t, c.record, c.state).toldToDelete(); got != c.want || err != nil {
			t.Errorf("%s: its status, its page and its daemon say %v (%v)", name, got, err)
		}
	}
}

func TestAProviderThatMayDeleteItsStoreCanJoinThereAgain(t *testing.T) {
	left := member.State{Requests: []member.Request{{Topic: member.Leave, Change: request.Change{Leave: new(true)}, Outcome: request.Done}}}
	for _, record := range []settings.Member{{Left: true}, {Leaving: true}} {
		d, ctx, cmd := retiredDaemon(t, record, left), t.Context(), new(cobra.Command)
		cmd.Flags().Bool("json", true, "")
		d.mesh.Options.StateDir = t.TempDir()
		d.joined = joinedNoteOf(d.store.dir, d.mesh.Options.StateDir)
		state, err := d.member.State()
		d.need(err)
		for name, tell := range map[string]func(){
			"status": func() {
				_, err = (&memberFlags{dir: d.store.dir, client: d.verdicts.client, sender: &member.Sender{Folder: d.member}, joined: d.joined}).status(ctx)
			},
			"the page":   func() { _, err = shownDaemon{nil, d.providerServeFlags}.Standing(ctx) },
			"the daemon": func() { (&memberNews{providerServeFlags: d.providerServeFlags, cmd: cmd}).watch(ctx, state) },
		} {
			d.need(d.joined.write())
			tell()
			d.need(err)
			if refusal := d.checkNeverJoined(true); (refusal == nil) != record.Left || d.checkNeverJoined(false) == nil {
				t.Errorf("after %s has read %+v, a join on an empty folder gives %v", name, record, refusal)
			}
		}
	}
}

// The folder knows of no return: a person has listed the provider again, or the folder is a backup from before its request.
func TestAProviderThatIsListedAgainIsNotToldToDeleteItsStoreBeforeAVerdictShowsThat(t *testing.T) {
	left := member.State{Requests: []member.Request{{Topic: member.Leave, Change: request.Change{Leave: new(true)}, Outcome: request.Done}}}
	newcomer := catalogtest.Providers(3)[2]
	list := func(d followingDaemon, p catalog.Provider) {
		d.published.Change(t, catalog.Draft{Providers: []catalog.Provider{p}})
	}
	for name, c := range map[string]struct {
		meanwhile   func(d followingDaemon, leaver catalog.Provider)
		told, fails bool
	}{
		"it is listed again": {meanwhile: func(d followingDaemon, leaver catalog.Provider) {
			list(d, newcomer)
			leaver.Retired = false
			list(d, leaver)
		}},
		"another key of its store is listed": {meanwhile: func(d followingDaemon, _ catalog.Provider) {
			folder, err := folderstore.Open(d.store.dir)
			d.need(err)
			d.need(folder.Note(folderstore.KeyUser(newcomer.Key)))
			list(d, newcomer)
		}},
		"too few auditors answer": {fails: true, meanwhile: func(d followingDaemon, _ catalog.Provider) {
			d.auditors[2].Close()
			d.auditors[3].Close()
		}},
		"one auditor is down":  {told: true, meanwhile: func(d followingDaemon, _ catalog.Provider) { d.auditors[3].Close() }},
		"a stranger is listed": {told: true, meanwhile: func(d followingDaemon, _ catalog.Provider) { list(d, newcomer) }},
		"its retired record is edited": {told: true, meanwhile: func(d followingDaemon, leaver catalog.Provider) {
			leaver.Payee = "another"
			list(d, leaver)
		}},
	} {
		d := retiredDaemon(t, settings.Member{Left: true}, left)
		c.meanwhile(d, d.published.Version.Providers()[0])
		if got, err := d.toldToDelete(); got != [3]bool{c.told, c.told, c.told} || (err != nil) != c.fails {
			t.Errorf("%s: its status, its page and its daemon say %v (%v)", name, got, err)
		}
	}
}
