package audit

import (
	"context"
	"io/fs"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/challenge/docket"
	"github.com/auditmesh/auditmesh/internal/challenge/rerun"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// ownUp hands an auditor provider 0's admission of losses, for the epoch after the latest verdict.
func (r *rig) ownUp(items []mesh.ItemID) {
	for some := range slices.Chunk(slices.Clone(items), batch.MaxAdmitted) {
		a := batch.Admission{Epoch: r.table.Epoch + 1, Catalog: r.Genesis.Catalog.Seq, Items: some}
		a.Sign(catalogtest.ProviderKey(0), r.Genesis.ID())
		must(0, r.runners[3].config.Tips.Admit(a, len(r.runners)))
	}
}

func (r *rig) heldBy(p mesh.ProviderID) (items []mesh.ItemID) {
	for _, item := range r.items {
		if item.Holders[0].Provider == p {
			items = append(items, item.ID)
		}
	}
	return items
}

// payForAnOutage runs three epochs, with provider 1 off for the last 70% of the second. It returns how many
// epochs' pay that provider gets, if provider 2 gets three for each byte. Each function may add trouble to its epoch.
func payForAnOutage(t *testing.T, itemsEach int, inFirst, inSecond func(*rig)) (epochs float64) {
	withRig(t, 4, itemsEach, 5, func(r *rig) {
		r.answer = func(_ int, t batch.Target) mesh.Outcome {
			return outcomeIf(t.Provider == 1 && r.now().After(r.at(2, 3)) && r.now().Before(r.at(3, 0)), mesh.NoAnswer)
		}
		r.startAll()
		pay := &payroll{rig: r}
		for _, trouble := range []func(*rig){inFirst, inSecond, nil} {
			if trouble != nil {
				trouble(r)
			}
			pay.verdict()
		}
		perByte := func(p int) float64 { return float64(pay.paid[p]+pay.storage[p]) / float64(r.rows[p].PassingBytes) }
		epochs = 3 * perByte(1) / perByte(2)
	})
	return epochs
}

// Any break makes an auditor away through the next slot. A run ends at its first failure, so all failures
// fall there, and the rules take them for a late return.
//
// Known issue (harm): A provider that goes off just after a rolling restart of the auditors, or a short split, is only
// disputed. It is paid in full, although it stays off for the rest of that epoch.
func TestKnownBugAProviderThatDiesAfterABreakIsPaid(t *testing.T) {
	if epochs := payForAnOutage(t, 5, nil, nil); epochs > 2.1 {
		t.Fatalf("with no break it is paid for %.2f epochs of 3", epochs)
	}
	for name, trouble := range map[string]func(*rig){
		"a rolling restart": func(r *rig) {
			for seat := range r.runners {
				r.until(2, 2.2+0.1*float64(seat))
				r.stop(seat)
				r.start(seat)
			}
		},
		"a short split": func(r *rig) {
			r.until(2, 1.5)
			r.cut.Store(true)
			r.until(2, 2.7)
			r.cut.Store(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			epochs := payForAnOutage(t, 5, nil, trouble)
			knownbug.Expect(t, epochs > 2.1, "it is paid for %.2f epochs of 3", epochs)
		})
	}
}

// Drawing gives up after 255 lost copies, so many challenges are not asked, and every slot looks like a break.
//
// Known issue (harm): While a provider with over a tenth of the mesh's challenges has lost nearly all its copies,
// the other providers' outages are only disputed, and are paid in full.
func TestKnownBugOneProvidersLargeLossPaysForOthersOutages(t *testing.T) {
	losing := func(copies int) func(*rig) { return func(r *rig) { r.ownUp(r.heldBy(0)[:copies]) } }
	if epochs := payForAnOutage(t, 500, losing(10), nil); epochs > 2.1 {
		t.Fatalf("beside a small loss it is paid for %.2f epochs of 3", epochs)
	}
	epochs := payForAnOutage(t, 500, losing(499), nil)
	knownbug.Expect(t, epochs > 2.1, "it is paid for %.2f epochs of 3", epochs)
}

// An auditor that reaches no more than half of the providers takes that for its own trouble, and calls no input unserved.
//
// Known issue (harm): While half of the providers are off, a cheat that withholds its jobs' inputs is paid for wrong results.
func TestKnownBugACheatThatWithholdsInputsIsPaidWhileHalfAreOff(t *testing.T) {
	isPaid := func(off mesh.ProviderID) (paid bool) {
		withRig(t, 4, 5, 2, func(rig *rig) {
			r := &payroll{rig: rig}
			r.answer = func(_ int, t batch.Target) mesh.Outcome { return outcomeIf(t.Provider >= 4-off, mesh.NoAnswer) }
			r.adjust = func(_ int, c *Config) { c.FetchInput = refusing(func(*job.Record) bool { return true }) }
			r.startAll()
			r.until(1, 0.5)
			for n := range 5 {
				r.carry(r.jobOnItem(0, n, job.Digest{2}), 1)
			}
			r.verdict()
			paid = r.jobPay(0)
		})
		return paid
	}
	if isPaid(1) {
		t.Fatal("it is paid with one provider of four off")
	}
	knownbug.Expect(t, isPaid(2), "it is paid with two providers of four off")
}

// A re-run that lacks its module counts as one that ran and gave no result.
//
// Known issue (harm): Once no auditor has a held job's module, the job's pay is freed with no re-run, even if its result is wrong.
func TestKnownBugAHeldCheatIsPaidOnceNoAuditorHasTheModule(t *testing.T) {
	pay := func(moduleLost bool) (paid int) {
		withRig(t, 4, 5, 2, func(rig *rig) {
			r := &payroll{rig: rig}
			var lost atomic.Bool
			r.adjust = func(_ int, c *Config) {
				refuse := refusing(func(*job.Record) bool { return true })
				c.FetchInput = func(ctx context.Context, v View, rec *job.Record, f *rerun.Fetch) rerun.Outcome {
					if lost.Load() {
						return rerun.Outcome{Err: rerun.ErrNoModule}
					}
					return refuse(ctx, v, rec, f)
				}
			}
			r.startAll()
			r.until(1, 0.5)
			r.carry(r.jobOnItem(0, 0, job.Digest{2}), 1)
			if r.verdict(); !isHeld(rig) {
				r.t.Fatal("the job is not held")
			}
			lost.Store(moduleLost)
			for range 2 * docket.Lifetime {
				r.verdict()
			}
			paid = r.paid[0]
		})
		return paid
	}
	const rounding = 100
	if paid := pay(false); paid > rounding {
		t.Fatalf("with the module kept, the wrong result earns %d", paid)
	}
	paid := pay(true)
	knownbug.Expect(t, paid > rounding, "the wrong result earns %d", paid)
}

// oldJob returns a job of epoch 2 on item 0 of two, and the terms of epoch 11. In between, an item is dropped and the provider moves.
func oldJob(t *testing.T, dropped int) (*job.Record, *jobTerms) {
	items := catalogtest.Items(2, 1, 1)
	drop := []mesh.ItemID{items[dropped].ID}
	m := catalogtest.New(t, 7, catalogtest.WithJobs(catalogtest.Providers(1)), items)
	moved := m.Version.Providers()[0]
	moved.URL = "http://moved.example.org"
	headers := []verdict.Header{verdict.Origin(m.Genesis).Header}
	for e := range 10 {
		if draft, changes := map[int]catalog.Draft{3: {Drop: drop}, 4: {Providers: []catalog.Provider{moved}}}[e]; changes {
			m.Change(t, draft)
		}
		headers = append(headers, headers[e].Successor(mesh.Hash{}, m.Version.Ref(), m.Version.CharterHash()))
	}
	d := NewDesk(setup(m, 0))
	d.Learn(verdict.NewTable(headers[10], nil), new(docket.State))
	must(d.Open(11, 0))
	program := job.Program{Client: job.Tag(m.Archive.Public().Sign)}
	rec := job.Sign(catalogtest.ProviderKey(0), m.Genesis.ID(), program.On(2, 0, items[0].ID, items[0].Size), job.Digest{1})
	must(0, rec.Countersign(m.Archive, m.Genesis.ID(), 2))
	terms := d.jobTerms()
	terms.header = func(e mesh.Epoch) (*verdict.Header, error) { return &headers[e], nil }
	return &rec, &terms
}

// A re-run takes every address from the last version of the catalog that lists its input.
//
// Known issue (harm): If a held job's input is dropped and its provider then moves, auditors ask for the input at the old
// address. The pay for all its jobs stays held, although it serves the input.
// To avoid it: Do not drop a held job's input.
func TestKnownBugADroppedHeldInputIsSoughtAtTheOldAddress(t *testing.T) {
	address := func(dropped int) (asked, listed string) {
		rec, terms := oldJob(t, dropped)
		return must(terms.viewFor(rec)).Catalog.Providers()[0].URL, terms.term.Catalog.Providers()[0].URL
	}
	if asked, listed := address(1); asked != listed {
		t.Fatalf("with another item dropped, the input is sought at %s", asked)
	}
	asked, listed := address(0)
	knownbug.Expect(t, asked != listed, "the input is sought at %s, and the provider is at %s", asked, listed)
}

// A re-run needs the verdicts of its job's epoch, and retention takes no account of holds. Here they are simply missing.
//
// Known issue (harm): A hold on a provider's job pay never ends if it outlasts the auditors' `--keep`, and its input was
// dropped or its client's or provider's key changed meanwhile.
// To avoid it: Keep verdicts for longer than the oldest hold.
func TestKnownBugAHeldJobCannotBeRerunOnceItsVerdictsAreGone(t *testing.T) {
	rec, terms := oldJob(t, 0)
	must(0, exacting(must(terms.viewFor(rec)), rec))
	terms.header = func(mesh.Epoch) (*verdict.Header, error) { return nil, fs.ErrNotExist }
	view, err := terms.viewFor(rec)
	if err == nil {
		err = exacting(view, rec)
	}
	knownbug.Expect(t, err != nil, "the re-run's error is: %v", err)
}

// The life of a claim counts epochs in which nobody could hear it.
//
// Known issue (harm): If the auditors are split for about ten epochs, their claims against a cheat's results from that
// time expire unheard, and it is never barred.
func TestKnownBugACheatOutlastsALongSplit(t *testing.T) {
	barredAfter := func(split mesh.Epoch) (barred bool) {
		withRig(t, 2, 5, 1, func(r *rig) {
			r.adjust = func(seat int, c *Config) {
				c.Publish = func(b *batch.Batch) error {
					if !r.cut.Load() {
						return r.publish(b)
					}
					r.mu.Lock()
					defer r.mu.Unlock()
					r.published[b.Origin()] = b
					r.runners[seat].Hear(b)
					return nil
				}
			}
			r.startAll()
			r.until(1, 0.5)
			r.cut.Store(true)
			for seat := range r.runners {
				r.carry(r.jobOnItem(0, seat, job.Digest{2}), seat)
			}
			r.until(split+1, 0.5)
			r.cut.Store(false)
			for _, b := range r.batches(func(*batch.Batch) bool { return true }) {
				for _, runner := range r.runners {
					runner.Hear(b)
				}
			}
			for range split + docket.Lifetime {
				r.verdict()
			}
			barred = isBarred(r)
		})
		return barred
	}
	if !barredAfter(2) {
		t.Fatal("it is not barred after a split of two epochs either")
	}
	knownbug.Expect(t, !barredAfter(10), "it is not barred after a split of ten epochs")
}
