package route

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func foundWith(auditors int, rules uint64) *meshtest.Mesh {
	m := meshtest.New(auditors)
	m.Genesis.Charter.Params.Rules = rules
	return m
}

func found(t *testing.T, auditors int, rules uint64, providers []catalog.Provider, items []catalog.Item) *catalog.Version {
	return catalogtest.Found(t, foundWith(auditors, rules), providers, items).Version
}

// fullScale returns a catalog in which 300 auditors have one run to each of 40,000 providers.
func fullScale(t *testing.T, rules uint64) *catalog.Version {
	return found(t, 300, rules, catalogtest.Providers(40_000), catalogtest.Items(40_000, 40_000, 1))
}

func every(epoch time.Duration) mesh.Schedule { return mesh.NewSchedule(time.Unix(0, 0), epoch) }

// All honest auditors hear the same batches, so one suspicion stands for each in turn.
func TestRefusingOrdinaryReadsFailsWithinTwoEpochsAndLiarsCannotForceThemOnEveryone(t *testing.T) {
	const (
		honest, liars      = 201, 99
		cheats, flaky, all = 200, 8_200, 40_000 // where each group of providers ends
		epochs             = 4
	)
	version, random := fullScale(t, 3), rand.New(rand.NewPCG(1, 2))
	s := newSuspicion(every(time.Minute), random)
	var late []*batch.Batch
	framed := flaky
	for epoch := mesh.Epoch(1); epoch <= epochs; epoch++ {
		plan := must(challenge.NewPlan(version, epoch))
		var exposed [cheats]int // slots in which all of a cheat's challenges are ordinary
		for slot := range mesh.Slot(s.schedule.Slots) {
			s.open(slot, plan, noneFailed)
			for p := range mesh.ProviderID(cheats) {
				if s.choose(p) == always {
					exposed[p]++
				}
			}
			var batches []*batch.Batch
			for author := range honest + liars {
				b := &batch.Batch{}
				b.Epoch, b.Slot = epoch, slot
				if author < honest {
					for i := range cheats*15/100 + (flaky-cheats)/100 { // the reads that would fail if they were ordinary
						p := mesh.ProviderID(random.IntN(cheats))
						if i >= cheats*15/100 {
							p = mesh.ProviderID(cheats + random.IntN(flaky-cheats))
						}
						if s.choose(p) == sample {
							s.sampleFailed(p)
						}
					}
					b.Suspects = s.report()
				} else { // in gangs just large enough, with as many reports as a batch holds
					if (author-honest)%enoughReports == 0 {
						framed = flaky + (framed-flaky+batch.MaxSuspects)%(all-flaky-batch.MaxSuspects)
					}
					var reports []int
					for i := range batch.MaxSuspects {
						reports = append(reports, framed+i)
					}
					b.Suspects = batch.NewSet(reports)
				}
				batches = append(batches, b)
			}
			for _, b := range late { // silences keep a slot open through most of the next
				s.hear(b)
			}
			late = batches
			if s.count() > all/10+cheats {
				t.Fatalf("epoch %d: %d providers are suspect", epoch, s.count())
			}
		}
		var failed []mesh.ProviderID
		for p, slots := range exposed {
			if 15*slots >= 10*s.schedule.Slots {
				failed = append(failed, mesh.ProviderID(p))
			} else if epoch >= 2 {
				t.Errorf("epoch %d: cheat %d had only %d slots of ordinary reads", epoch, p, slots)
			}
		}
		s.learn(failed)
		suspectFlaky := 0
		for p, until := range s.suspects {
			if until > s.now && p >= cheats && p < flaky {
				suspectFlaky++
			}
		}
		t.Logf("epoch %d: %d cheats fail; %d providers are suspect, %d of them flaky", epoch, len(s.failed), s.count(), suspectFlaky)
		if suspectFlaky > (flaky-cheats)/10 {
			t.Errorf("epoch %d: %d of those that drop 1%% are suspect", epoch, suspectFlaky)
		}
	}
}

func TestOnlyAMeshThatNeedsCheapPathsAndCanReportTakesThem(t *testing.T) {
	versions := map[uint64]*catalog.Version{2: fullScale(t, 2), 3: fullScale(t, 3)}
	for _, c := range []struct {
		rules       uint64
		epoch       time.Duration
		least, most int // ordinary reads in 24,000
	}{{3, time.Hour, 24_000, 24_000}, {2, time.Minute, 24_000, 24_000}, {3, time.Minute, 850, 1150}} {
		s, ordinary := newSuspicion(every(c.epoch), rand.New(rand.NewPCG(3, 4))), 0
		s.open(0, must(challenge.NewPlan(versions[c.rules], 1)), noneFailed)
		for p := range mesh.ProviderID(24_000) {
			if s.choose(p) != cheap {
				ordinary++
			}
		}
		if ordinary < c.least || ordinary > c.most {
			t.Errorf("%+v: %d reads were ordinary", c, ordinary)
		}
	}
}

func TestAnAuditorOfASmallMeshHasAFullRation(t *testing.T) {
	s := newSuspicion(every(time.Minute), rand.New(rand.NewPCG(5, 6)))
	s.open(0, must(challenge.NewPlan(found(t, 4, 3, catalogtest.Providers(60), catalogtest.Items(60, 60, 1)), 1)), noneFailed)
	for p := range mesh.ProviderID(60) {
		s.sampleFailed(p)
	}
	if got := s.report().Len(); got != leastRation {
		t.Errorf("it reported %d providers of 75 runs each", got)
	}
}

func TestOnlyTheReportsOfAnOutageAreIgnored(t *testing.T) {
	plan := must(challenge.NewPlan(found(t, 4, 3, catalogtest.Providers(1), catalogtest.Items(1, 1, 1)), 1))
	for name, c := range map[string]struct {
		reports, failed []int // by slot, of 300 runs
		suspect         bool
	}{
		"an overload":                         {[]int{1, 4, 3, 0}, []int{20, 100, 70, 5}, false},
		"refusing connections":                {[]int{12}, []int{12}, true},
		"liars accuse in every slot they can": {[]int{2, 2, 2, 2}, []int{2, 2, 101, 2}, true},
		"and it drops some reads to help":     {[]int{2, 2, 2, 2}, []int{140, 2, 2, 2}, true},
	} {
		s := newSuspicion(every(time.Second), rand.New(thrifty))
		s.open(0, plan, noneFailed)
		for slot, reports := range c.reports {
			for range reports {
				report := new(batch.Batch)
				report.Epoch, report.Slot, report.Suspects = 1, mesh.Slot(slot), batch.NewSet([]int{0})
				s.hear(report)
			}
			s.open(mesh.Slot(slot+1), plan, func(mesh.ProviderID) int { return c.failed[slot] })
		}
		if suspect := s.choose(0) == always; suspect != c.suspect {
			t.Errorf("%s: suspect is %v", name, suspect)
		}
	}
}
