package trial

import (
	"runtime"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// BenchmarkTenfold measures one machine's memory while 120,000 of 400,000 providers are
// tried together, and liars have raised and denied every alarm about all the others.
func BenchmarkTenfold(b *testing.B) {
	const providers, dead = 400_000, 120_000
	r := newRig(1, 300, providers)
	r.reply = func(p mesh.ProviderID) (mesh.Outcome, time.Duration) { return silent(p / dead) }
	for b.Loop() {
		for p := range mesh.ProviderID(dead) {
			for from := 100; from < 300; from++ {
				r.alarm(from, p, bulletin.Down)
			}
		}
		for p := mesh.ProviderID(dead); p < providers; p++ {
			for reason := bulletin.Down; reason <= bulletin.Answering; reason++ {
				r.Hear(1+mesh.AuditorID(p%99), []Alarm{{p, reason, Notice}, {p, reason, Denial}})
			}
		}
		for r.Stats().Down < dead*99/100 && r.elapsed < 10*time.Minute {
			r.step()
		}
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "MB")
	b.ReportMetric(float64(r.Stats().Down), "found")
}
