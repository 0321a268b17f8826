package enroll

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/founding"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/invitation"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// An office is a founded archive with a clock that the test sets.
type office struct {
	*archive.Archive
	t           testing.TB
	now, judged time.Time
}

func newOffice(t testing.TB, policy func(*settings.Policy)) *office {
	o := &office{Archive: must(archive.Init(t.TempDir(), "", archivetest.AuditorRecords(4)...)), t: t, now: time.Now().Truncate(day)}
	t.Cleanup(func() { o.Close() })
	must(founding.Found(o.Archive, founding.Founding{Name: "m"}))
	o.Now = func() time.Time { return o.now }
	must(0, SetPolicy(o.Archive, func(p *settings.Policy) {
		if p.Reception = "http://join.example.org"; policy != nil {
			policy(p)
		}
	}))
	return o
}

func (o *office) invite(uses uint32) *invitation.Invitation {
	inv, _, err := Invite(o.Archive, settings.Invitation{Uses: uses, Expires: o.now.Add(30 * day)})
	return must(inv, err)
}

func keyOf(name string) keys.SignKey { return meshtest.Key(name).Public().Sign }

var home = netip.MustParseAddr("203.0.113.77")

func (o *office) request(name string, change request.Change) Asked {
	o.now = o.now.Add(time.Second)
	return Asked{Request: request.Request{Number: uint64(o.now.UnixMilli()), Change: change}, Key: keyOf(name), From: home}
}

func (o *office) joining(name string, inv *invitation.Invitation) Asked {
	return o.request(name, request.Change{Join: &request.Join{Name: name, Pass: inv.Pass(keyOf(name))}, URL: new("http://" + name + ".example.org:7500"), Capacity: new(uint64(1000))})
}

func (o *office) ask(q Asked) request.Answer {
	answers, _, err := Apply(o.Archive, []Asked{q}, o.judged)
	return must(answers, err)[0]
}

func (o *office) want(outcome request.Outcome, reason string, q Asked) {
	o.t.Helper()
	if got := o.ask(q); got.Outcome != outcome || !strings.Contains(got.Reason, reason) {
		o.t.Errorf("%v: got %s (%s), want %s (%s)", q.Change, got.Outcome, got.Reason, outcome, reason)
	}
}

func (o *office) entries() []entry { return must(OpenRegister(o.Archive)).entries }

func TestAJoinIsRefusedWithItsReason(t *testing.T) {
	t.Parallel()
	o := newOffice(t, func(p *settings.Policy) { p.PerPayee, p.PerNetwork = 1, 1 })
	expired := o.invite(9)
	o.now = o.now.Add(31 * day)
	single, revoked, good := o.invite(1), o.invite(9), o.invite(9)
	must(0, Revoke(o.Archive, 3))
	o.want(request.Done, "", o.joining("ann", single))
	before, bob := o.Version.Ref(), keyOf("bob")
	sound := func() Asked {
		q := o.joining("bob", good)
		q.From = netip.MustParseAddr("198.51.100.1")
		return q
	}
	for reason, spoil := range map[string]func(*Asked){
		"expired":                       func(q *Asked) { q.Join.Pass = expired.Pass(bob) },
		"used up":                       func(q *Asked) { q.Join.Pass = single.Pass(bob) },
		"revoked":                       func(q *Asked) { q.Join.Pass = revoked.Pass(bob) },
		"does not list this invitation": func(q *Asked) { q.Join.Pass = invitation.Issue(o.Secret, mesh.Hash{}, "", o.now).Pass(bob) },
		"made for another key":          func(q *Asked) { q.Join.Pass = good.Pass(keyOf("ann")) },
		"needs an invitation":           func(q *Asked) { q.Join = nil },
		"has the name":                  func(q *Asked) { q.Join.Name = "ann" },
		"lower-case":                    func(q *Asked) { q.Join.Name = "ann " },
		"small order":                   func(q *Asked) { q.Key = keys.SignKey{} },
		"is listed at http://ANN":       func(q *Asked) { q.URL = new("http://ANN.example.org.:7500/") },
		"is listed at http://ann":       func(q *Asked) { q.URL = new(relayed.Address{Key: bob, Direct: "ann.example.org:7500"}.String()) },
		"with another key":              func(q *Asked) { q.URL = new(relayed.Address{Key: keyOf("ann"), Relays: []string{"r.org:1"}}.String()) },
		"private":                       func(q *Asked) { q.Unreached = fetch.ErrForbidden },
		"needs an address":              func(q *Asked) { q.URL = nil },
		"over 0":                        func(q *Asked) { q.Capacity = new(uint64) },
		"control characters":            func(q *Asked) { q.Payee = new("a\nb") },
		`payee "ann" has reached`:       func(q *Asked) { q.Payee = new("ann") },
		"network has reached":           func(q *Asked) { q.From = home.Next() },
		"your network":                  func(q *Asked) { q.URL = new("http://" + home.String()) },
	} {
		q := sound()
		spoil(&q)
		o.want(request.Refused, reason, q)
	}
	silent := sound()
	silent.Unreached = errors.New("no answer")
	if o.want(request.Waiting, "no answer", silent); o.Version.Ref() != before {
		t.Error("strangers have added to the chain of changes")
	}
	o.want(request.Done, "", sound())
}

func (o *office) randomRequest(r *rand.Rand, invitations []*invitation.Invitation) (q Asked) {
	name := fmt.Sprint("p", r.IntN(8))
	url, payee := new(fmt.Sprintf("http://h%d.example.org", r.IntN(10))), new(fmt.Sprint("payee", r.IntN(4)))
	if choices := []request.Change{{URL: url}, {Payee: payee}, {Capacity: new(r.Uint64N(3))}, {Leave: new(r.IntN(2) == 0)}, {AwayUntil: new(o.now.Add(time.Duration(r.IntN(20)) * day))}}; r.IntN(3) > 0 {
		q = o.request(name, choices[r.IntN(len(choices))])
	} else {
		q = o.joining(name, invitations[r.IntN(len(invitations))])
		q.URL, q.Payee = url, payee
	}
	q.From = netip.AddrFrom4([4]byte{203, 0, byte(r.IntN(3)), 1})
	return q
}

func TestNoSequenceOfRequestsPassesALimitAndNoReplayChangesAnything(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		o, r := newOffice(t, func(p *settings.Policy) { p.PerPayee, p.PerNetwork = 2, 2 }), rand.New(rand.NewPCG(seed, 0))
		invitations := []*invitation.Invitation{o.invite(3), o.invite(3)}
		var answered []Asked
		for range 30 {
			var batch []Asked
			for range 1 + r.IntN(8) {
				batch = append(batch, o.randomRequest(r, invitations))
			}
			answers, _, err := Apply(o.Archive, batch, o.now)
			for i, answer := range must(answers, err) {
				if answer.Outcome.Final() && answer.Name != "" {
					answered = append(answered, batch[i])
				}
			}
			counts := map[string]int{}
			atMost := func(limit int, what ...any) {
				if counts[fmt.Sprint(what...)]++; counts[fmt.Sprint(what...)] > limit {
					t.Fatalf("seed %d: over %d providers have %v", seed, limit, what)
				}
			}
			for _, e := range o.entries() {
				atMost(1, e.Key)
				if atMost(3, "invitation", e.Invitation); !e.Retired {
					atMost(1, e.URL)
					atMost(2, e.Payee)
					atMost(2, e.network)
				}
			}
			// This register knows only the catalog, as that of a second service would.
			second := must(OpenRegister(o.Archive))
			for _, q := range answered {
				if second.Decide(q, Moment{Now: o.now, Judged: o.now}, Approvals{}); len(second.before) > 0 {
					t.Fatalf("seed %d: a replay of %v was taken", seed, q.Change)
				}
			}
		}
		if len(answered) < 30 {
			t.Fatalf("seed %d: only %d requests were from members", seed, len(answered))
		}
	}
}

func TestANewPayeeWaitsForTheVerdictOfTheEpochInWhichItWasAskedFor(t *testing.T) {
	t.Parallel()
	o := newOffice(t, nil)
	inv := o.invite(1)
	o.want(request.Done, "", o.joining("ann", inv))
	o.judged = o.now
	byJoining := o.joining("ann", inv)
	byJoining.Payee = new("thief")
	o.want(request.Waiting, "after the verdict", byJoining)
	q := o.request("ann", request.Change{Payee: new("thief")})
	o.now = o.now.Add(5 * time.Hour) // the verdicts are late
	o.want(request.Waiting, "after the verdict", q)
	o.judged = o.judged.Add(time.Hour)
	if o.want(request.Done, "", q); o.entries()[0].Payee != "thief" {
		t.Error("the payee has not changed")
	}
}

func TestAnApprovalCoversOnlyWhatThePersonSaw(t *testing.T) {
	t.Parallel()
	o := newOffice(t, func(p *settings.Policy) { p.ApproveJoins = true })
	q := o.joining("ann", o.invite(1))
	decide := func(decision Decision) {
		o.want(request.Waiting, "under the code", q)
		must(0, o.Close())
		must(0, Approve(o.Archive, decision, slices.Collect(maps.Keys(ReadApprovals(o.Archive)))...))
	}
	decide(Declined)
	o.want(request.Refused, "declined", q)
	decide(Approved)
	q.Payee = new("another")
	decide(Approved)
	o.want(request.Done, "", q)
}

func TestOneKeyCannotFloodTheCatalogOrUseUpItsNumbers(t *testing.T) {
	t.Parallel()
	o := newOffice(t, nil)
	o.want(request.Done, "", o.joining("ann", o.invite(1)))
	flood := make([]Asked, 2*requestsADay)
	for i := range flood {
		flood[i] = o.request("ann", request.Change{Capacity: new(uint64(i + 2))})
	}
	if answers, _, err := Apply(o.Archive, flood, o.now); err != nil || answers[requestsADay].Outcome != request.Waiting || o.entries()[0].Capacity != requestsADay {
		t.Errorf("the flood left %+v (%v)", o.entries(), err)
	}
	o.now = o.now.Add(day)
	last := o.request("ann", request.Change{})
	last.Number = 1<<64 - 1
	o.want(request.Waiting, "clock", last)
	o.want(request.Done, "", o.request("ann", request.Change{}))
}

func TestOneThatLeavesIsRetiredOnlyOnceItHoldsNothingAndMayComeBack(t *testing.T) {
	t.Parallel()
	o := newOffice(t, nil)
	inv, item := o.invite(1), catalog.Item{ID: mesh.ItemID{9}, Size: 5, Holders: []catalog.Holder{{}}}
	o.want(request.Done, "", o.joining("ann", inv))
	must(0, o.Commit(catalog.Draft{Items: catalog.Sorted(item)}))
	leave := o.request("ann", request.Change{Leave: new(true)})
	if o.want(request.Done, "", leave); o.entries()[0].Retired {
		t.Fatal("it was retired with a copy")
	}
	must(0, o.Commit(catalog.Draft{Drop: []mesh.ItemID{item.ID}}))
	if _, retired, err := Apply(o.Archive, nil, o.now); err != nil || len(retired) != 1 {
		t.Fatalf("retired %v (%v)", retired, err)
	}
	o.want(request.Done, "", leave)
	o.want(request.Refused, "is retired", o.request("ann", request.Change{URL: new("http://ann.example.org:7500")}))
	if o.want(request.Done, "", o.joining("ann", inv)); len(o.entries()) != 1 || o.entries()[0].Retired {
		t.Errorf("after it came back, the catalog has %+v", o.entries())
	}
}

func TestANetworkIsNotPublicAndOutlastsARotationOfTheKey(t *testing.T) {
	t.Parallel()
	o := newOffice(t, nil)
	inv, old := o.invite(2), must(o.NetworksKey())
	o.want(request.Done, "", o.joining("ann", inv))
	path, _ := o.Store.ChangeFile(o.Version.Ref().Seq)
	if change := must(os.ReadFile(path)); bytes.Contains(change, mesh.Network(home).Addr().AsSlice()) || bytes.Contains(change, []byte("203.0.113")) {
		t.Error("the change shows the network")
	}
	must(0, o.RotateKey(meshtest.Key("next")))
	if o.entries()[0].network != mesh.Network(home) || must(settings.Networks(o.Version, old))[0].IsValid() {
		t.Error("the network is not encrypted for the new key alone")
	}
	if o.want(request.Done, "", o.joining("bob", inv)); o.Totals().Items != 0 {
		t.Error("the records count as items")
	}
}

// BenchmarkOneRequestAmong40000 includes reading every member, and signing the change.
func BenchmarkOneRequestAmong40000(b *testing.B) {
	o := newOffice(b, nil)
	o.want(request.Done, "", o.joining("ann", o.invite(1)))
	r := must(OpenRegister(o.Archive))
	for id := mesh.ProviderID(1); id < 40_000; id++ {
		e := r.entries[0]
		e.ID, e.Name, e.URL, e.Key = id, fmt.Sprint("p", id), fmt.Sprintf("http://p%d.example.org", id), keys.SignKey{1, byte(id), byte(id >> 8)}
		r.put(e)
	}
	must(0, o.Commit(must(r.Draft())))
	for b.Loop() {
		o.now = o.now.Add(day)
		o.want(request.Done, "", o.request("ann", request.Change{Capacity: new(uint64(o.now.Unix()))}))
	}
	b.ReportMetric(float64(o.Version.Totals().Items), "entries")
}

func TestLeavingAndJoiningAgainGetsNoPayeePastAnApproval(t *testing.T) {
	t.Parallel()
	o := newOffice(t, func(p *settings.Policy) { p.ApprovePayees = true })
	inv := o.invite(1)
	o.want(request.Done, "", o.joining("ann", inv))
	o.want(request.Done, "", o.request("ann", request.Change{Leave: new(true)}))
	again := o.joining("ann", inv)
	again.Payee = new("thief")
	o.want(request.Waiting, "under the code", again)
	o.want(request.Done, "", o.joining("ann", inv))
}

func TestAnotherRequestWithTheLastNumberIsNotCalledDone(t *testing.T) {
	t.Parallel()
	o := newOffice(t, nil)
	q := o.joining("ann", o.invite(1))
	o.want(request.Done, "", q)
	o.want(request.Done, "", q)
	for _, change := range []request.Change{{Payee: new("new")}, {Leave: new(true)}, {AwayUntil: new(o.now.Add(day))}, {Capacity: new(uint64)}} {
		q.Change = change
		o.want(request.Stale, "", q)
	}
}

func TestOneThatVanishesFreesItsPlaceAndReturnsWithNoInvitationUnlessAPersonRetiredIt(t *testing.T) {
	t.Parallel()
	o := newOffice(t, func(p *settings.Policy) { p.PerNetwork = 4 })
	inv := o.invite(9)
	for _, name := range []string{"holder", "ann", "banned", "active"} {
		o.want(request.Done, "", o.joining(name, inv))
	}
	must(0, o.Commit(catalog.Draft{Items: catalog.Sorted(catalog.Item{ID: mesh.ItemID{9}, Size: 5, Holders: []catalog.Holder{{}}})}))
	o.now = o.now.Add(40 * day)
	o.want(request.Done, "", o.request("active", request.Change{AwayUntil: new(o.now.Add(day))}))
	if retired := must(RetireVanished(o.Archive, o.Version.Providers())); !slices.Equal(retired, []string{"ann", "banned"}) {
		t.Fatalf("it retired %v", retired)
	}
	must(0, Retire(o.Archive, "banned"))
	o.want(request.Done, "", o.joining("bob", o.invite(1)))
	back := request.Change{URL: new("http://back.example.org")}
	o.want(request.Refused, "is retired", o.request("banned", back))
	if o.want(request.Done, "", o.request("ann", back)); o.entries()[1].Retired {
		t.Error("it is still retired")
	}
	must(0, Retire(o.Archive, "ann"))
	o.want(request.Refused, "is retired", o.request("ann", back))
}

func TestProofsAloneGiveTheReceptionsURL(t *testing.T) {
	t.Parallel()
	o := newOffice(t, func(p *settings.Policy) { p.Relays = []string{"relay.example.org:7700"} })
	o.want(request.Done, "", o.joining("ann", o.invite(1)))
	for _, url := range []string{"http://example.org/" + strings.Repeat("x", 400), "http://a.org", ""} {
		must(0, SetPolicy(o.Archive, func(p *settings.Policy) { p.Reception = url }))
		got, err := settings.FindReception(catalog.RecordProofs{Root: o.Version.Ref().Root, Prove: o.Version.ProveRecord})
		if got != url || err != nil {
			t.Errorf("got %q (%v), want %q", got, err, url)
		}
	}
}
