package audit

import (
	"cmp"
	"context"
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/challenge/link"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

var (
	benchItems = flag.Int("items", 300_000, "items in BenchmarkEpoch's catalog; full scale is 12000000")
	benchDir   = flag.String("keep", "", "folder in which that catalog is kept between runs")
)

const benchProviders, benchAuditors = 40_000, 300

func benchMesh(b *testing.B) *catalogtest.Mesh {
	keys, dir := meshtest.New(benchAuditors), cmp.Or(*benchDir, b.TempDir())
	keys.Genesis.Schedule = mesh.NewSchedule(time.Unix(1_800_000_000, 0), time.Minute)
	if store := must(catalog.Open(dir)); store.Head().Seq > 0 {
		keys.Genesis.Catalog = store.Head()
		return &catalogtest.Mesh{Mesh: keys, Store: store, Version: must(store.Latest())}
	}
	return must(catalogtest.Build(dir, keys, catalogtest.Providers(benchProviders), catalogtest.Uneven(*benchItems, benchProviders, 3)))
}

// badDay reports whether a read fails when 8% of providers are silent and a fifth drop 1%.
func badDay(r *rand.Rand, p mesh.ProviderID) bool { return p%25 < 2 || p%5 == 2 && r.IntN(100) == 0 }

// peerBatches returns an epoch's batches of all auditors but the first, by slot. On
// a bad day a third of them also slander the providers that drop 1%.
func peerBatches(m *catalogtest.Mesh, bad bool) (slots [mesh.StandardSlots][]*batch.Batch) {
	plan, r := must(challenge.NewPlan(m.Version, 1)), rand.New(rand.NewPCG(1, 1))
	for author := 1; author < benchAuditors; author++ {
		results, series := slices.Repeat([]batch.Result{batch.Passed}, plan.Runs()), batch.Series{}
		for slot := range slots {
			for run := 0; bad && run < len(results); run++ {
				if p := plan.Provider(run); results[run] != batch.Passed {
					results[run] = batch.Result{}
				} else if badDay(r, p) || author%3 == 0 && p%5 == 2 {
					results[run] = batch.Result{End: mesh.NoAnswer}
				}
			}
			first := r.IntN(plan.Runs() - 3)
			header := batch.Header{Version: plan.Version(), Epoch: 1, Slot: mesh.Slot(slot), Author: mesh.AuditorID(author), Catalog: m.Version.Ref().Seq}
			body := batch.Body{Results: series.Shorten(header.Catalog, batch.Compress(results)), Newest: header.Catalog}
			body.Tickets = batch.NewSet([]int{first, first + 1, first + 2})
			series.Next(header.Catalog, &body.Results)
			slots[slot] = append(slots[slot], batch.Sign(m.Auditors[author], m.Genesis.ID(), header, body))
		}
	}
	return slots
}

// everyoneAnswers is peers that answer at once.
type everyoneAnswers struct{}

func (everyoneAnswers) Answers(_ uint64, _ time.Duration, roster mesh.Roster) int {
	return seatsIn(roster, 1, mesh.MaxAuditors)
}

func (everyoneAnswers) Ping(uint64) {}

func (everyoneAnswers) Check(context.Context, link.Check) link.Result {
	return link.Passed
}

// BenchmarkEpoch is all of a machine's work in an epoch of 60 s, among 300 auditors and
// 40,000 providers, in virtual time. Each read is answered by the next step.
func BenchmarkEpoch(b *testing.B) {
	m, data := benchMesh(b), make([]byte, batch.ChunkBytes)
	for _, day := range []string{"calm", "bad"} {
		b.Run(day, func(b *testing.B) {
			schedule, heard, r := m.Genesis.Schedule, peerBatches(m, day == "bad"), rand.New(rand.NewPCG(2, 2))
			var hearing, longest time.Duration
			var stats Stats
			b.ReportAllocs()
			for b.Loop() {
				machine := NewMachine(setup(m, 0), Seams{})
				for now := schedule.Start(1).Add(-time.Second); machine.stats.Batches < mesh.StandardSlots; {
					began := time.Now()
					effects := machine.Step(now, everyoneAnswers{})
					longest, now = max(longest, time.Since(began)), effects.Wake
					for _, check := range effects.Checks {
						machine.Checked(check, link.Passed)
					}
					for _, read := range effects.Reads {
						machine.Answer(now, read.ID, outcomeIf(day == "bad" && badDay(r, read.Provider), mesh.NoAnswer), data)
					}
					for _, own := range effects.Batches {
						began := time.Now()
						machine.Hear(own)
						machine.Acknowledged(&own.Header)
						for _, peer := range heard[own.Slot] {
							machine.Hear(peer)
						}
						hearing += time.Since(began)
					}
				}
				stats = machine.Stats()
			}
			challenges := stats.Reads.Planned + stats.Reads.MakeUp + stats.Reads.Contest
			if stats.Errors+stats.Voided > 0 || stats.NotAsked*100 > stats.Passed {
				b.Fatalf("%+v", stats)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/float64(challenges), "ns/challenge")
			b.ReportMetric(float64(challenges), "challenges")
			b.ReportMetric(hearing.Seconds()*1000/float64(b.N), "hearing-ms")
			b.ReportMetric(longest.Seconds()*1000, "longest-step-ms")
		})
	}
}

// BenchmarkRunner runs two slots of 30 s by the real clock, with 58,000 runs. A
// tenth of the providers are dead, and a tenth take 4.5 s. It has no network and
// no peers, so every dead provider is also followed up. Run it with -cpu 1.
func BenchmarkRunner(b *testing.B) {
	const providers = 58_000
	m := catalogtest.New(b, 300, catalogtest.Providers(providers), catalogtest.Items(10*providers, providers, 3))
	data := make([]byte, 2560)
	for b.Loop() {
		m.Genesis.Schedule = mesh.NewSchedule(time.Now().Add(time.Second), 5*time.Minute)
		r := NewRunner(Config{
			Setup: setup(m, 0), Peers: everyoneAnswers{}, Publish: func(*batch.Batch) error { return nil },
			Transport: probing(func(_ context.Context, _ View, t batch.Target) ([]byte, mesh.Outcome, error) {
				time.Sleep([10]time.Duration{5 * time.Second, 4500 * time.Millisecond}[t.Provider%10] + 50*time.Millisecond)
				return data, outcomeIf(t.Provider%10 == 0, mesh.NoAnswer), nil
			}),
		})
		ctx, stop := context.WithCancel(b.Context())
		go r.Run(ctx)
		var before, after syscall.Rusage
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		base, peak := memory.HeapAlloc+memory.StackInuse, uint64(0)
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
		for r.Stats().Batches < 2 {
			time.Sleep(200 * time.Millisecond)
			runtime.ReadMemStats(&memory)
			peak = max(peak, memory.HeapAlloc+memory.StackInuse)
		}
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
		stop()
		stats := r.Stats()
		made := float64(stats.Passed + stats.NoAnswer)
		b.ReportMetric(100*made/(made+float64(stats.NotAsked)), "%made")
		b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1e3/made, "cpu-µs/challenge")
		b.ReportMetric(float64(peak-base)/1e6, "peak-MB")
	}
}
