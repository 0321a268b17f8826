package audit

import (
	"context"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/challenge"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// BenchmarkSlot is all of a desk's work in an epoch's first slot, the dearest,
// with 58,000 runs of which a fifth meet silence. It leaves out the network.
func BenchmarkSlot(b *testing.B) {
	const providers = 58_000
	test := meshtest.New(300)
	test.Genesis.Schedule = mesh.NewSchedule(time.Unix(1_800_000_000, 0), 5*time.Minute)
	m := catalogtest.Found(b, test, catalogtest.Providers(providers), catalogtest.Items(10*providers, providers, 3))
	data, end := make([]byte, 2560), m.Genesis.Schedule.SlotStart(1, 1)
	b.ReportAllocs()
	for b.Loop() {
		d := NewDesk(setup(m, 0))
		s, err := d.Open(1, 0)
		if err != nil {
			b.Fatal(err)
		}
		for ask, ok := s.Next(end); ok; ask, ok = s.Next(end) {
			if _, err := s.Target(ask); err != nil {
				b.Fatal(err)
			}
			if s.Lot(ask)[31] < 256/5 {
				s.Record(ask, mesh.NoAnswer, 0)
			} else {
				s.Record(ask, mesh.Pass, challenge.NewTicket(s.Lot(ask), data))
			}
		}
		signed, err := d.Sign(s, d.Close(s))
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(len(signed.Bytes())), "batch-bytes")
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
			Setup: setup(m, 0), Peers: &rigPeers{cut: never}, Publish: func(*batch.Batch) error { return nil },
			Probe: func(_ context.Context, _ View, t batch.Target) ([]byte, mesh.Outcome, error) {
				time.Sleep([10]time.Duration{5 * time.Second, 4500 * time.Millisecond}[t.Provider%10] + 50*time.Millisecond)
				return data, outcomeIf(t.Provider%10 == 0, mesh.NoAnswer), nil
			},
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
