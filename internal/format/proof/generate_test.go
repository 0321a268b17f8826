package proof_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

const (
	oddName   = `<b>Ünï & "co" 1+1/..</b>`
	eventful  = 2 // the epoch in which things go wrong
	lastEpoch = 8 // in which all is well
	slandered = 9
	split     = 10
)

// laterField stands for an optional field of a later release, which every reader must pass over.
var laterField = wire.Optional(wire.NewSchema("anything"), 1000, "later", wire.WriteUint[uint64], wire.ReadNonzero)

// recordKey returns the key of one of the records, of which the second change writes the even ones.
func recordKey(n uint64) catalog.RecordKey {
	return catalog.RecordKey{Kind: 250, ID: catalog.NumberID(n)}
}

// story is the mesh behind the vectors. Auditors 0 to 3 found it. Auditors 2
// to 8 take over in epoch 5, and auditors 5 to 13 in epoch 7.
type story struct {
	*publishtest.Mesh
	items []catalog.Item
	cheat mesh.ProviderID
	coded []mesh.ItemID
	wide  stripe.ID
}

func newStory(t testing.TB) *story {
	founders := meshtest.New(4)
	founders.Genesis.Charter.Params.MinRuns = 8
	laterField.Set(&founders.Genesis.Charter.Fields, 1)
	providers, items := catalogtest.WithJobs(catalogtest.Providers(40)), catalogtest.Items(60, 40, 3)
	providers[9].Name = oddName
	laterField.Set(&providers[9].Fields, 2)
	s := &story{Mesh: publishtest.New(t, catalogtest.Found(t, founders, providers, items)), items: items, cheat: 11}
	s.Close(publishtest.Epoch{})
	s.Close(s.troubles())
	s.reseat(t, 2, 8)
	s.Close(publishtest.Epoch{Silent: []mesh.AuditorID{1}})
	s.Close(publishtest.Epoch{})
	s.reseat(t, 5, 13)
	for s.Last.Epoch < lastEpoch {
		s.Close(publishtest.Epoch{})
	}
	// Two auditors slander provider 5, one has lost every provider, and two are missing.
	s.Close(publishtest.Epoch{Silent: []mesh.AuditorID{12, 13}, Outcome: func(a mesh.AuditorID, _ mesh.Slot, target batch.Target) mesh.Outcome {
		if a <= 6 && target.Provider == 5 || a == 7 {
			return mesh.NoAnswer
		}
		return mesh.Pass
	}})
	s.Close(publishtest.Epoch{Silent: []mesh.AuditorID{10, 11, 12, 13}})
	return s
}

// Close has the auditors up to 2, and those from 8 on, write the newest version of the batch.
func (s *story) Close(e publishtest.Epoch) {
	edit := e.Edit
	e.Edit = func(h *batch.Header, body *batch.Body) {
		if h.Author <= 2 || h.Author >= 8 {
			h.Version, body.Newest = batch.V5, h.Catalog
			laterField.Set(&body.Fields, 3)
			body.SetUndrawn(int(h.Slot % 2))
		}
		if edit != nil {
			edit(h, body)
		}
	}
	s.Mesh.Close(e)
}

// troubles has provider 3 go silent in slot 4 and provider 4 serve bad data.
// One copy is lost and one suspect, a job is wrong, and auditor 3 forks.
func (s *story) troubles() publishtest.Epoch {
	order := job.Job{
		Program: job.NewProgram(s.Archive.Public().Sign, job.WordCount, s.Genesis.Charter.Params),
		Epoch:   eventful, Provider: s.cheat, Input: s.items[0].ID, InputSize: s.items[0].Size, Args: []string{"-w"},
	}
	order.Features = job.InputFile
	record := job.Sign(catalogtest.ProviderKey(s.cheat), s.Last.Mesh, order, job.Digest{1})
	must(0, record.Countersign(s.Archive, s.Last.Mesh, eventful))
	loss := func(item catalog.Item) batch.Claim {
		return batch.Claim{Kind: batch.Lost, Provider: item.Holders[0].Provider, Item: item.ID, Chunk: 1, Chunks: 2}
	}
	return publishtest.Epoch{
		Outcome: func(_ mesh.AuditorID, slot mesh.Slot, target batch.Target) mesh.Outcome {
			switch {
			case target.Provider == 3 && slot >= 4:
				return mesh.NoAnswer
			case target.Provider == 4:
				return mesh.BadData
			}
			return mesh.Pass
		},
		Confirmed: []batch.Claim{loss(s.items[20]), {Kind: batch.WrongJob, Provider: s.cheat, Job: &record}},
		Open:      []batch.Claim{loss(s.items[30])},
		Forkers:   []mesh.AuditorID{3},
		Edit: func(h *batch.Header, body *batch.Body) {
			if h.Author == 1 && h.Slot == 0 {
				body.Jobs = batch.NewJobList(record)
			}
		},
	}
}

func (s *story) reseat(t testing.TB, first, last mesh.AuditorID) {
	charter := *s.Version.Charter()
	charter.Roster = nil
	for id := first; id <= last; id++ {
		a, _ := meshtest.Auditor(id)
		charter.Roster = append(charter.Roster, a)
	}
	d := catalog.Draft{Charter: &charter}
	for n := range uint64(40) {
		d.SetRecord(recordKey(2*n), fmt.Append(nil, "record ", 2*n))
	}
	if s.coded == nil {
		s.addStripes(t, &d)
	}
	s.Change(t, d)
}

// addStripes lists an item in five stripes, one in a stripe of two records with a false layout beside it, and one with a shard that has no holder.
func (s *story) addStripes(t testing.TB, d *catalog.Draft) {
	narrow, data := stripe.Code{K: 2, N: 4}, [][]byte{stripetest.Bytes(1, 600_000), stripetest.Bytes(2, 100), stripetest.Bytes(3, 2_000_000)}
	all, huge := stripetest.Split(t, narrow, 128<<10, data[0])
	wide, usual := stripetest.Pack(t, stripe.Code{K: 32, N: 61}, data[1]), stripetest.Pack(t, narrow, data[2])
	var items []catalog.Item
	for i, l := range []stripe.Layout{huge, wide.Layout(0), usual.Layout(0)} {
		id := content.ID(data[i])
		s.coded, items = append(s.coded, id), append(items, catalog.Item{ID: id, Size: uint64(len(data[i]))})
		stripe.PutLayout(d, id, l)
	}
	stripe.PutLayout(d, s.coded[2], wide.Layout(0)) // it is too short
	for _, c := range append(all, wide, usual) {
		stripe.Put(d, c.Stripe)
		for i, shard := range c.Shards[:3] {
			items = append(items, catalog.Item{ID: shard, Size: c.ShardSize(), Holders: []catalog.Holder{{Provider: mesh.ProviderID(4 + i)}}})
		}
	}
	d.Items, s.wide = catalog.Sorted(items...), wide.ID()
}

func (s *story) head(e mesh.Epoch) *verdict.Head { return must(s.Published.Head(e)) }

func (s *story) roster(e mesh.Epoch) mesh.Roster { return s.Charter(s.head(e).Terms).Roster }

func (s *story) prove(e mesh.Epoch, question string) []byte {
	w := httptest.NewRecorder()
	s.Handler().ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/"+layout.Proof(e)+"?"+question, nil))
	if w.Code != http.StatusOK {
		panic(w.Body.String())
	}
	return w.Body.Bytes()
}

func writeVectors(t *testing.T) {
	s, root := newStory(t), filepath.Join(vectorDir, "site")
	must(0, os.CopyFS(filepath.Join(root, "v1"), os.DirFS(filepath.Join(s.Root, "v1"))))
	write := func(path string, data []byte) {
		must(0, os.MkdirAll(filepath.Dir(path), 0o755))
		must(0, os.WriteFile(path, data, 0o644))
	}
	for seq := uint64(1); seq <= s.Version.Ref().Seq; seq++ {
		write(filepath.Join(root, layout.Change(seq)), must(os.ReadFile(must(s.Store.ChangeFile(seq)))))
		write(filepath.Join(root, layout.Tree(seq)), must(os.ReadFile(must(s.Store.TreeFile(seq)))))
	}
	for name, v := range map[string]any{
		"primitives": makePrimitives(s.Genesis), "heads": s.headCases(), "proofs": slices.Concat(s.validProofs(), s.falseProofs()),
		"files": fileCases(), "evidence": s.evidenceCases(),
	} {
		write(filepath.Join(vectorDir, name+".json"), append(must(json.MarshalIndent(v, "", " ")), '\n'))
	}
}

func (s *story) headCases() (cases []headCase) {
	for _, pair := range [][2]mesh.Epoch{{0, 1}, {1, 2}, {0, 4}, {0, 5}, {3, 5}, {4, 5}, {0, 8}, {2, 7}, {5, 8}, {8, split}} {
		h := s.head(pair[1])
		cases = append(cases, headCase{fmt.Sprintf("verdict %d from %d", pair[1], pair[0]), pair[0], h.Encode(), nil, true, &h.Header, h.Root()})
	}
	bad := func(name string, trusted mesh.Epoch, head *verdict.Head, replace site) {
		cases = append(cases, headCase{Name: name, Trusted: trusted, Head: head.Encode(), Replace: replace})
	}
	edited := func(e mesh.Epoch, edit func(*verdict.Head)) *verdict.Head {
		h := s.head(e)
		edit(h)
		return h
	}
	resigned := func(e mesh.Epoch, by mesh.Roster, edit func(*verdict.Head)) *verdict.Head {
		return publishtest.Certify(edited(e, edit).Header, by, by.Quorum())
	}
	founders, second, third := s.roster(1), s.roster(5), s.roster(8)
	short := publishtest.Certify(s.head(8).Header, third, third.Quorum()-1)
	bad("one signature short", 0, short, nil)
	short.Certificate.Signers = s.head(8).Certificate.Signers
	bad("one signature short, listed as a quorum", 0, short, nil)
	bad("a signer beyond the roster", 0, edited(1, func(h *verdict.Head) { h.Certificate.Signers[0] |= 1 << 4 }), nil)
	bad("a list of signers that is too long", 0, edited(1, func(h *verdict.Head) { h.Certificate.Signers = append(h.Certificate.Signers, 0) }), nil)
	bad("the identity as signature", 0, edited(1, func(h *verdict.Head) { h.Certificate.Signature = [48]byte{0xc0} }), nil)
	bad("another epoch's certificate", 0, edited(2, func(h *verdict.Head) { h.Certificate = s.head(1).Certificate }), nil)
	bad("an altered header, with its root", 0, edited(2, func(h *verdict.Head) { h.Unallocated++; h.Certificate.Root = h.Root() }), nil)
	bad("older than the trusted verdict", 3, s.head(2), nil)
	bad("another mesh", 0, resigned(1, founders, func(h *verdict.Head) { h.Mesh[0]++ }), nil)
	bad("not the successor of the trusted verdict", 1, resigned(2, founders, func(h *verdict.Head) { h.Prev[0]++ }), nil)
	bad("the old roster signs under the new charter", 0, resigned(5, founders, func(*verdict.Head) {}), nil)
	bad("the old roster goes on after announcing its end", 3, resigned(8, founders, func(h *verdict.Head) { h.Terms = s.Genesis.Terms() }), nil)
	bad("a roster claims to be the founders", 0, resigned(8, third, func(h *verdict.Head) { h.Terms.CharterSince = 1 }), nil)
	bad("a roster claims a verdict that did not hand over", 0, resigned(8, third, func(h *verdict.Head) { h.Terms.CharterSince = 3 }), nil)
	bad("a charter that starts after its verdict", 0, resigned(8, third, func(h *verdict.Head) { h.Terms.CharterSince = 9 }), nil)
	bad("a handover signed by the new roster", 0, s.head(5), site{layout.Head(4): publishtest.Certify(s.head(4).Header, second, len(second)).Encode()})
	bad("a handover one signature short", 0, s.head(8), site{layout.Head(6): publishtest.Certify(s.head(6).Header, second, second.Quorum()-1).Encode()})
	bad("a handover of another epoch", 0, s.head(8), site{layout.Head(6): s.head(5).Encode()})
	bad("a charter swapped for the founders'", 0, resigned(5, founders, func(*verdict.Head) {}), site{layout.Charter(s.head(5).Terms.Charter): s.Genesis.Charter.Encode()})
	return append(cases, headCase{Name: "a byte after the end", Head: append(s.head(1).Encode(), 0)})
}

func (s *story) validProofs() (cases []proofCase) {
	add := func(name string, e mesh.Epoch, question string) {
		c := proofCase{Name: name, Epoch: e, Question: must(proof.ParseQuestion(question)), Proof: s.prove(e, question), Valid: true}
		c.Answer = must(json.Marshal(must(site{}.verifier(e).Verify(c.Question, c.Proof))))
		cases = append(cases, c)
	}
	for _, c := range [][2]string{
		{"the first provider", "provider=0"}, {"a failed provider", "provider=3"}, {"the last provider", "provider=39"}, {"no such provider", "provider=40"},
		{"a name", "name=provider-17"}, {"a name with markup", proof.Question{Kind: proof.Name, Name: oddName}.String()},
		{"no such name, before all", "name=0"}, {"no such name, between two", "name=provider-17a"}, {"no such name, after all", "name=z"},
		{"an auditor", "auditor=0"}, {"an auditor that forked", "auditor=3"}, {"no such auditor", "auditor=4"},
		{"an intact item", "item=" + s.items[10].ID.String()}, {"an item with a lost copy", "item=" + s.items[20].ID.String()},
		{"an item with a suspect copy", "item=" + s.items[30].ID.String()}, {"an item on failed providers", "item=" + s.items[1].ID.String()},
		{"no such item", "item=" + mesh.ItemID{7}.String()},
		{"a wrong job", fmt.Sprint("wrong-jobs=", s.cheat)}, {"no wrong jobs", "wrong-jobs=12"},
		{"the totals", "totals="},
		{"passes", "observation=2.3.3"}, {"silences", "observation=2.4.3"}, {"runs that have ended", "observation=2.5.3"},
		{"bad data, in a batch with claims", "observation=0.0.4"}, {"a batch with a job", "observation=1.0.0"}, {"a batch with votes", "observation=1.1.0"},
		{"an observation by a forker", "observation=3.2.0"}, {"an observation of no provider", "observation=0.2.40"},
		{"one run", "run=2.4.7"}, {"a run past the end", "run=2.4.80"},
	} {
		add(c[0], eventful, c[1])
	}
	add("an item when no copy is in doubt", 1, "item="+s.items[20].ID.String())
	add("a slot with no report", 3, "observation=1.0.0")
	add("an observation under the third roster", lastEpoch, "observation=13.9.39")
	add("an item under the third catalog", lastEpoch, "item="+s.items[20].ID.String())
	add("a record before there are any", 1, "record="+recordKey(6).String())
	add("a record", lastEpoch, "record="+recordKey(6).String())
	add("no such record", lastEpoch, "record="+recordKey(7).String())
	add("the layout of a huge item", lastEpoch, "layout="+s.coded[0].String())
	add("the location of a huge item", lastEpoch, "location="+s.coded[0].String())
	add("a location with a disputed shard", slandered, "location="+s.coded[2].String())
	add("the location of an item in no stripe", lastEpoch, "location="+s.items[20].ID.String())
	add("the location of no item", lastEpoch, "location="+mesh.ItemID{7}.String())
	add("a stripe of two records", lastEpoch, "stripe="+s.wide.String())
	add("no such stripe", lastEpoch, "stripe="+stripe.ID{7}.String())
	add("full coverage", lastEpoch, "coverage=")
	add("an account with nothing held", lastEpoch, "account=5")
	add("the account of no provider", lastEpoch, "account=40")
	add("a disputed provider", slandered, "provider=5")
	add("an item on a disputed provider", slandered, "item="+s.items[1].ID.String())
	add("a disputed provider's account", slandered, "account=5")
	add("totals with a dispute", slandered, "totals=")
	add("coverage with an auditor cut off", slandered, "coverage=")
	add("an unverified pass", split, "provider=6")
	add("thin coverage", split, "coverage=")
	return cases
}

func (s *story) falseProofs() (cases []proofCase) {
	bad := func(name, question string, p []byte) {
		cases = append(cases, proofCase{Name: name, Epoch: eventful, Question: must(proof.ParseQuestion(question)), Proof: p})
	}
	of := func(question string) []byte { return s.prove(eventful, question) }
	table := must(s.Published.Table(eventful))
	data := table.Encode()
	excerpt := func(attached []byte, queries ...verdict.Query) []byte {
		var w wire.Writer
		w.Uint(1)
		w.Bytes(must(must(verdict.OpenFile(bytes.NewReader(data), int64(len(data)))).Prove(queries...)))
		w.Bytes(attached)
		return w.Buf
	}
	row := func(p mesh.ProviderID) verdict.Query { return verdict.Exact(verdict.Providers, verdict.ProviderKey(p)) }
	failed := must(verdict.FindProvider(table, 3))
	passed := *failed
	passed.Standing = verdict.Passing
	bad("an altered row", "provider=3", bytes.Replace(of("provider=3"), failed.Encode(), passed.Encode(), 1))
	bad("another provider's row", "provider=3", of("provider=2"))
	bad("false absence, by the rows on either side", "provider=3", excerpt(nil, row(2), row(4)))
	bad("false absence, by a row that is not the last", "provider=39", of("provider=38"))
	bad("false absence, by an empty excerpt", "provider=3", excerpt(nil))
	bad("a row of another epoch", "provider=3", s.prove(1, "provider=3"))
	bad("a name without its row", "name=provider-17", excerpt(nil, verdict.Exact(verdict.Names, []byte("provider-17"))))
	bad("an attachment that is not called for", "provider=3", excerpt([]byte{0}, row(3)))
	bad("cut short", "provider=3", of("provider=3")[:100])
	bad("a byte after the end", "provider=3", append(of("provider=3"), 0))
	bad("the totals left out", "totals=", excerpt(nil))
	bad("the coverage left out", "coverage=", excerpt(nil))
	bad("another provider's account", "account=30", of("account=2"))
	bad("a wrong job left out", fmt.Sprint("wrong-jobs=", s.cheat), excerpt(nil))

	lost, question := s.items[20], "item="+s.items[20].ID.String()
	listing, holders := must(must(s.Store.At(1)).ProveItem(lost.ID)), []verdict.Query{}
	for _, h := range lost.Holders {
		holders = append(holders, row(h.Provider))
	}
	other := verdict.Query{Section: verdict.Placements, Query: merkle.Query{Key: table.Section(verdict.Placements).At(1).Key}}
	bad("a lost copy left out", question, excerpt(listing, holders...))
	bad("a lost copy hidden behind another's row", question, excerpt(listing, append(holders, other)...))
	bad("a holder's row left out", question, excerpt(listing, holders[0], verdict.Prefix(verdict.Placements, lost.ID[:])))
	bad("another item's listing", question, of("item="+s.items[21].ID.String()))
	bad("an item's proof from a later catalog", question, s.prove(lastEpoch, question))

	bad("a record's proof from a later catalog", "record="+recordKey(6).String(), s.prove(lastEpoch, "record="+recordKey(6).String()))
	bad("an item's proof for a record", "record="+recordKey(6).String(), excerpt(listing))

	bad("another slot's batch", "observation=2.4.3", of("observation=2.3.3"))
	bad("another auditor's batch", "observation=2.4.3", of("observation=0.4.3"))
	bad("a batch of another epoch", "run=2.4.7", s.prove(3, "run=2.4.7"))
	altered := of("run=2.4.7")
	altered[len(altered)-8] ^= 1
	bad("an altered batch", "run=2.4.7", altered)
	altered = of("observation=3.2.0")
	altered[len(altered)-40] ^= 1
	bad("a fork with a forged signature", "observation=3.2.0", altered)
	return cases
}

func fileCases() (cases []fileCase) {
	for kind, name := range []func(mesh.Epoch) string{layout.Table, layout.Inputs} {
		data := must(site{}.read(name(eventful)))
		parts := must(merkle.OpenPack("file", bytes.NewReader(data), int64(len(data))))
		_, second, _ := parts[1].Outer()
		_, last, size := parts[len(parts)-1].Outer()
		what := []string{"table", "input set"}[kind]
		cases = append(cases,
			fileCase{"the " + what, eventful, name(eventful), nil, true},
			fileCase{"the " + what + " under the third roster", lastEpoch, name(lastEpoch), nil, true},
			fileCase{"another epoch's " + what, eventful, name(1), nil, false},
			fileCase{"the " + what + " with its first row altered", eventful, name(eventful), new(int(second) + 9), false},
			fileCase{"the " + what + " with its last part altered", eventful, name(eventful), new(int(last + size/2)), false})
	}
	return cases
}

func (s *story) evidenceCases() (cases []evidenceCase) {
	add := func(name string, valid bool, edit func(*proof.Evidence)) {
		follower := verdict.NewFollower(s.Genesis)
		e := proof.NewEvidence(s.head(5), must(follower.Follow(follower.Origin(), s.head(5), site{})))
		e.Proofs = []proof.Proved{{Question: proof.Question{Kind: proof.Provider, Provider: 3}, Proof: s.prove(5, "provider=3")}}
		edit(e)
		cases = append(cases, evidenceCase{name, e.Encode(), valid})
	}
	add("a row, after a change of roster", true, func(*proof.Evidence) {})
	add("without the handover", false, func(e *proof.Evidence) { e.Handovers = nil })
	add("without the charter", false, func(e *proof.Evidence) { e.Charters = nil })
	add("with the question changed", false, func(e *proof.Evidence) { e.Proofs[0].Question.Provider = 20 })
	add("with the head of another epoch", false, func(e *proof.Evidence) { e.Head = s.head(4).Encode() })
	add("of a later version", false, func(e *proof.Evidence) { e.Version++ })
	return cases
}
