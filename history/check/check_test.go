package check

import (
	"cmp"
	"net/http"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
)

// The records of two real runs. The small.yaml beside each says what happened in it.
const firstRules, newRules = "testdata/rules-1", "testdata/rules-3"

func load(t testing.TB, dir string) []record.Event {
	t.Helper()
	events, err := record.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return events
}

func decode(t testing.TB, events []record.Event) *History {
	t.Helper()
	h, err := Decode(events)
	if err != nil {
		t.Fatal(err)
	}
	return h
}

func broken(h *History) (names []string) {
	for _, result := range h.Judge() {
		if len(result.Violations) > 0 {
			names = append(names, result.Rule)
		}
	}
	return names
}

func TestTrueRecordPasses(t *testing.T) {
	for _, dir := range []string{firstRules, newRules, seenRules} {
		if names := broken(decode(t, load(t, dir))); names != nil {
			t.Errorf("%v broke in %s", names, dir)
		}
	}
}

// lastCall returns the last command of a kind that succeeded.
func (h *History) lastCall(op string) *call {
	for i := len(h.calls) - 1; ; i-- {
		if c := &h.calls[i]; c.Op == op && c.Exit == 0 && c.answer.Epoch <= h.run.Epochs {
			return c
		}
	}
}

func (h *History) lastLatest() *sighting {
	for i := len(h.heads) - 1; ; i-- {
		if h.heads[i].latest {
			return &h.heads[i]
		}
	}
}

func (h *History) add(e record.Event) {
	h.events = append(h.events, e)
	slices.SortStableFunc(h.events, func(a, b record.Event) int { return a.Time.Compare(b.Time) })
}

func (h *History) eachAnswers(edit func(*record.Answers)) {
	for _, e := range h.events {
		for i := 0; e.Conduct != nil && i < len(e.Conduct.Answers); i++ {
			edit(&e.Conduct.Answers[i])
		}
	}
}

func dropBatches(v *verdict, seat int) {
	v.inputs.Batches = slices.DeleteFunc(v.inputs.Batches, func(b *format.Batch) bool { return b.Seat == seat })
}

// doctoring is a change to a record, made after signatures are verified since the tests hold no keys.
type doctoring struct {
	rule, what string
	doctor     func(*History)
}

var doctorings = map[string][]doctoring{firstRules: ofAnyRules, newRules: slices.Concat(ofNewRules, ofBulletins), seenRules: ofSeenRules}

var ofAnyRules = []doctoring{
	{"one-root", "a second certified root", func(h *History) {
		other := *h.heads[0].Head
		other.Root[0]++
		h.heads[0].Head = &other
	}},
	{"signs-once", "a receipt for another version", func(h *History) { h.receipts[0].ID[0]++ }},
	{"signs-once", "a fork with no liars", func(h *History) { h.verdicts[1].inputs.Forks[0] = nil }},
	{"signs-once", "more forks than liars", func(h *History) {
		h.run.Liars, h.verdicts[1].inputs.Forks[0], h.verdicts[3].inputs.Forks[1] = 1, nil, nil
	}},
	{"signs-once", "two roots signed", func(h *History) {
		h.add(record.Event{Said: &record.Said{Msg: "signed", Epoch: 1, Root: "one"}})
		h.add(record.Event{Said: &record.Said{Msg: "signed", Epoch: 1, Root: "two"}})
	}},
	{"acknowledged-included", "a censored author", func(h *History) { dropBatches(h.verdicts[4], 1) }},
	{"recomputes", "another root", func(h *History) { h.lastCall("verify").answer.Recomputed = "00" }},
	{"recomputes", "no result", func(h *History) {
		h.calls = slices.DeleteFunc(h.calls, func(c call) bool { return c.Op == "verify" && c.Args[0] == "3" })
	}},
	{"rows-follow-inputs", "a miscount", func(h *History) { h.verdicts[3].table.Providers[1].Challenges++ }},
	{"passes-were-served", "an idle auditor", func(h *History) {
		h.eachAnswers(func(a *record.Answers) {
			if a.From == 3 {
				a.Served = 0
			}
		})
	}},
	{"bad-providers-fail", "a tenth failed", func(h *History) { h.verdicts[4].table.Providers[2].Standing = "passing" }},
	{"bad-providers-fail", "nobody served, nothing reported", func(h *History) {
		h.eachAnswers(func(a *record.Answers) { a.Served, a.Refused = 0, 1 })
	}},
	{"droppers-fail", "half dropped, only passes reported", func(h *History) {
		h.eachAnswers(func(a *record.Answers) { a.Refused = a.Served })
	}},
	{"in-order", "a skipped epoch", func(h *History) { delete(h.verdicts, 3); h.heads = nil }},
	{"in-order", "a broken chain", func(h *History) { h.verdicts[3].Prev[0]++ }},
	{"never-early", "final before cutoff", func(h *History) { h.verdicts[3].seen = h.g.Start(4) }},
	{"none-without-quorum", "final in an even split", func(h *History) { h.verdicts[2].seen = h.g.Cutoff(2).Add(time.Second) }},
	{"never-partial", "a missing row", func(h *History) { h.verdicts[3].table.Auditors = h.verdicts[3].table.Auditors[1:] }},
	{"never-partial", "no input set", func(h *History) { h.verdicts[3].inputs = nil }},
	{"never-partial", "a head with no table", func(h *History) {
		at := h.g.Cutoff(5)
		h.add(record.Event{Time: at, Served: &record.Served{Asked: at, File: record.Table, Epoch: 4, Status: http.StatusNotFound}})
	}},
	{"final-with-quorum", "a stall", func(h *History) { h.verdicts[3].seen = h.g.Cutoff(6) }},
	{"auditors-rejoin", "one stops auditing", func(h *History) { dropBatches(h.verdicts[6], 0) }},
	{"auditors-rejoin", "one stops, and another lies", func(h *History) { h.script.Lying = []int{1}; dropBatches(h.verdicts[6], 0) }},
	{"auditors-rejoin", "one stops serving", func(h *History) {
		h.heads = slices.DeleteFunc(h.heads, func(s sighting) bool { return s.machine == 0 && s.Epoch > 1 })
	}},
	{"auditors-rejoin", "one exits", func(h *History) { h.add(record.Event{Launch: &record.Launch{Died: "panic"}}) }},
	{"auditors-never-back", "an older latest", func(h *History) { h.lastLatest().Head = h.verdicts[1].Head }},
	{"auditors-never-back", "an old disk serves before it catches up", func(h *History) {
		s := h.lastLatest()
		s.Head, s.asked = h.verdicts[1].Head, s.got
		h.add(record.Event{Time: s.got.Add(-time.Nanosecond), Machine: s.machine, Launch: &record.Launch{LostDisk: true}})
	}},
	{"clients-never-back", "a forgotten epoch", func(h *History) { h.lastCall("verdict").answer.Epoch = 1 }},
	{"clients-right", "a false root", func(h *History) { h.lastCall("verdict").answer.Root = "00" }},
	{"clients-right", "a false age", func(h *History) { h.lastCall("verdict").answer.Age += 5 }},
	{"clients-right", "an altered row", func(h *History) { h.lastCall("show provider").answer.Provider.Score++ }},
	{"clients-right", "a false absence", func(h *History) { h.lastCall("show provider").answer.Found = false }},
	{"clients-right", "altered trust", func(h *History) { h.lastCall("show auditor").answer.Auditor.Trust++ }},
	{"clients-right", "an altered copy", func(h *History) { h.lastCall("show item").answer.Item.Holders[0].Status = "copying" }},
	{"clients-right", "an altered observation", func(h *History) { h.lastCall("show observation").answer.Report.Runs[0].Passes++ }},
	{"clients-right", "wrong bytes", func(h *History) { h.lastCall("get").Written = "00" }},
	{"clients-right", "a read from a stranger", func(h *History) { h.lastCall("get").answer.Attempts[0].Provider = 9 }},
	{"clients-right", "a wrong job result", func(h *History) { h.lastCall("job run").Written = "00" }},
	{"clients-get-past", "stopped by one server", func(h *History) {
		c := h.lastCall("verdict")
		c.Only, c.Exit, c.Output, c.Began, c.ended = false, 1, nil, h.g.Cutoff(5), h.g.Cutoff(5)
	}},
	{"slander-fails-nobody", "failed on clean reports", func(h *History) { h.verdicts[6].table.Providers[0].Standing = "failed-rate" }},
	{"auditors-never-back", "an older latest, seen from outside", func(h *History) {
		s := *h.lastLatest()
		s.got = s.got.Add(time.Second)
		older := s
		older.Head = h.verdicts[1].Head
		h.heads, h.pulses = append(h.heads, s, older), nil
	}},
	{"good-providers-pass", "failed by a split", func(h *History) {
		p := &h.verdicts[2].table.Providers[0]
		p.Standing, p.Unverified = "failed-rate", false
	}},
	{"intact-items-pass", "a false loss", func(h *History) { h.verdicts[3].table.Lost[format.Copy{Item: "00", Provider: 0}] = true }},
	{"rows-follow-inputs", "a false mark of disputed", func(h *History) { h.verdicts[4].table.Providers[2].Disputed = true }},
	{"pay-and-weight", "a failed provider paid", func(h *History) { h.verdicts[4].table.Providers[2].Share = 1 }},
	{"pay-and-weight", "a promoted auditor", func(h *History) { h.verdicts[4].table.Auditors[0].Weight = 2e6 }},
	{"pay-and-weight", "half demoted", func(h *History) {
		clear(h.verdicts[4].table.Auditors[:2])
	}},
	{"lost-copies-fail", "a loss forgotten", func(h *History) {
		held := h.copyOn(0)
		h.verdicts[3].table.Lost[held] = true
		h.add(record.Event{Time: h.g.Cutoff(5), Conduct: &record.Conduct{Since: h.g.Cutoff(5), Answers: []record.Answers{{Missing: []string{held.Item}}}}})
	}},
	{"auditing-goes-on", "a healthy auditor left out", func(h *History) { dropBatches(h.verdicts[6], 2) }},
	{"auditing-goes-on", "nobody audits in a split", func(h *History) { h.verdicts[2].inputs.Batches = nil }},
	{"auditing-goes-on", "more left out than meshlab troubled", func(h *History) {
		h.pulses, h.run.Troubled = nil, map[int]int{6: 1}
		dropBatches(h.verdicts[6], 1)
		dropBatches(h.verdicts[6], 2)
	}},
	{"clients-keep-verdict", "none shown", func(h *History) { h.lastCall("verdict").answer.Epoch = 0 }},
	{"memory-bounded", "a gigabyte", func(h *History) { h.add(record.Event{Gauge: &record.Gauge{Memory: 1e9}}) }},
	{"flood-fills-no-disk", "uploads kept", func(h *History) {
		h.add(record.Event{Time: h.g.Cutoff(5), Machine: 1, Gauge: &record.Gauge{Disk: 1e8}})
	}},
	{"flood-starves-nobody", "the victim left out", func(h *History) { dropBatches(h.verdicts[5], 1) }},
	{"flood-delays-nothing", "the victim serves late", func(h *History) {
		h.heads = slices.DeleteFunc(h.heads, func(s sighting) bool { return s.machine == 1 && s.Epoch == 5 })
	}},
	{"flood-stays-outside", "a stranger let in", func(h *History) {
		h.add(record.Event{Flood: &record.Flood{Handshakes: 1, Admitted: 1}})
	}},
	{"reachable-are-judged", "a repaired provider left as it was", func(h *History) {
		p := &h.verdicts[6].table.Providers[0]
		p.Standing, p.Unverified = "failed-rate", true
	}},
	{"challenges-are-made", "most slots discarded", func(h *History) { h.verdicts[6].table.Providers[0].Challenges /= 3 }},
	{"challenges-are-made", "too few runs", func(h *History) { h.verdicts[6].table.Providers[0].Runs = 1 }},
	{"splits-flatter-nobody", "a known dropper judged on its good slots", func(h *History) {
		h.verdicts[1].seen, h.verdicts[1].table.Providers[0].Standing = h.g.Start(1), "failed-rate"
		h.eachAnswers(func(a *record.Answers) { a.Refused = a.Served })
	}},
	{"scores-move-slowly", "a score halved", func(h *History) { h.verdicts[4].table.Providers[0].Score /= 2 }},
	{"scores-move-slowly", "trust back at once", func(h *History) { h.verdicts[3].table.Auditors[0].Trust = 0 }},
	{"right-jobs-pass", "a false cheat", func(h *History) { h.verdicts[3].table.Cheats = []int{1} }},
}

func TestEveryRuleCanFail(t *testing.T) {
	covered := map[string]bool{"valid-files": true} // by TestAlteredFilesAreFound
	for dir, all := range doctorings {
		for _, d := range all {
			covered[d.rule] = true
			t.Run(d.rule+"/"+d.what, func(t *testing.T) {
				t.Parallel()
				h := decode(t, load(t, dir))
				if d.doctor(h); !slices.Contains(broken(h), d.rule) {
					t.Errorf("only %v broke", broken(h))
				}
			})
		}
	}
	for _, rule := range rules {
		if !covered[rule.name] {
			t.Errorf("nothing shows that %s can fail", rule.name)
		}
	}
}

func TestAbstractsGiveTheSameReport(t *testing.T) {
	h, events := decode(t, load(t, newRules)), load(t, newRules)
	want := h.Judge()
	for _, e := range events {
		s := e.Served
		if s == nil || s.Status != http.StatusOK || s.File != record.Table && s.File != record.Inputs || h.verdicts[s.Epoch] == nil {
			continue
		}
		v := h.verdicts[s.Epoch]
		table, inputs, err := record.Abstracts(h.g, v.Head, v.table, cmp.Or(h.verdicts[s.Epoch-1], new(verdict)).table, v.inputs, nil)
		if err != nil {
			t.Fatal(err)
		}
		s.Verified, s.Data, s.Abstract = true, nil, map[string][]byte{record.Table: table, record.Inputs: inputs}[s.File]
	}
	// An abstract has too little for that rule, which needs a proxy and so never applies to one.
	needsProxy := func(r Result) bool { return r.Rule == "passes-were-served" }
	if got := decode(t, events).Judge(); !reflect.DeepEqual(slices.DeleteFunc(got, needsProxy), slices.DeleteFunc(want, needsProxy)) {
		t.Errorf("from abstracts: %v\nfrom files: %v", got, want)
	}
}

// firstOf returns the first file of a kind in the record.
func firstOf(events []record.Event, file string) *record.Served {
	return events[slices.IndexFunc(events, func(e record.Event) bool {
		return e.Served != nil && e.Served.File == file && e.Served.Data != nil
	})].Served
}

func TestAlteredFilesAreFound(t *testing.T) {
	for _, file := range []string{record.Latest, record.Table, record.Inputs, record.Receipt} {
		events := load(t, newRules)
		data := firstOf(events, file).Data
		data[len(data)-1] ^= 1
		if !slices.Contains(broken(decode(t, events)), "valid-files") {
			t.Errorf("an altered %s passed", file)
		}
	}
}

// openers returns a true file of each kind, and the function that verifies it.
func openers(t testing.TB) (files [][]byte, open []func([]byte) error) {
	events := load(t, newRules)
	h := decode(t, events)
	for _, file := range []string{record.Latest, record.Receipt, record.Table, record.Inputs} {
		served := firstOf(events, file)
		files = append(files, served.Data)
		open = append(open, func(data []byte) error {
			if file == record.Latest {
				_, err := h.g.OpenHead(data)
				return err
			}
			return h.openFile(served, data)
		})
	}
	return files, open
}

func TestNoByteOfAFileIsUnchecked(t *testing.T) {
	files, open := openers(t)
	for kind, data := range files {
		for i := 0; i < len(data); i += 1 + len(data)/1000 {
			if data[i] ^= 0x10; open[kind](data) == nil {
				t.Errorf("file %d passes with byte %d altered", kind, i)
			}
			data[i] ^= 0x10
		}
	}
}

func TestReceiptOneSignatureShort(t *testing.T) {
	files, open := openers(t)
	const acknowledgement, quorum = 65, 3
	g := decode(t, load(t, newRules)).g
	receipt, err := g.OpenReceipt(g.Charter, files[1])
	if err != nil {
		t.Fatal(err)
	}
	list := len(files[1]) - acknowledgement*receipt.Signers
	short := files[1][:list+acknowledgement*(quorum-1)]
	if short[list-1] = quorum - 1; open[1](short) == nil {
		t.Error("two of four acknowledgements passed for a receipt")
	}
}

func FuzzFiles(f *testing.F) {
	files, open := openers(f)
	for _, file := range files {
		f.Add(file)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, kind := range []int{2, 3} { // the others have more than one true form
			if open[kind](data) == nil && !slices.Equal(data, files[kind]) {
				t.Errorf("a false file of kind %d passed", kind)
			}
		}
		_, _ = open[0](data), open[1](data)
	})
}
