package suspend

import (
	"math/rand/v2"
	"reflect"
	"runtime"
	"testing"

	network "github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// upTo returns the opinion that has one reason at every stage up to the last given.
func upTo(last Stage, reason bulletin.Reason) (o Opinion) {
	for s := range last + 1 {
		o = o.With(s, reason)
	}
	return o
}

func TestReportsAndBulletinsOfTheLargestCatalogFitOneMessage(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for _, percent := range []int{30, 70, 100} {
		report := &Report{Full: true}
		var entries []bulletin.Entry
		for p := range mesh.ProviderID(catalog.MaxProviders) {
			reason := bulletin.Down
			if rng.IntN(10) == 0 {
				reason = bulletin.Flaky + bulletin.Reason(rng.IntN(2))
			}
			if rng.IntN(100) < percent {
				report.Remarks = append(report.Remarks, Remark{p, upTo(Stage(rng.IntN(4)), reason)})
				entries = append(entries, bulletin.Entry{Provider: p, Reason: reason})
			}
		}
		whole := &Whole{(&bulletin.Bulletin{List: bulletin.NewList(entries)}).Encode()}
		for _, msg := range []Message{report, whole} {
			data := Encode(msg)
			if decoded, err := Decode(data); len(data) > network.MaxChannelMessage || !reflect.DeepEqual(decoded, msg) {
				t.Errorf("a %T about %d%% takes %d bytes, and decoding gives the error %v", msg, percent, len(data), err)
			}
		}
	}
}

func TestACompressedMessageCostsItsSenderTheFullSize(t *testing.T) {
	r := newRig(t, 4, 10)
	effects, err := r.Receive(r.clock, 1, pack(make([]byte, maxUnpacked+1)))
	if err == nil {
		t.Error("a message over the limit was accepted")
	}
	const size = 1 << 20
	for sent := 0; effects.Rest == 0; sent += size {
		if sent > peersRate*int(savedUp.Seconds()) {
			t.Fatal("a peer was never left unread")
		}
		effects = r.from(2, &Whole{make([]byte, size)})
	}
}

// BenchmarkTenfold times one auditor's counting while 120,000 of 400,000 providers are suspended in 120 s.
// Every peer reports each stage of each provider apart. No bulletin is signed.
func BenchmarkTenfold(b *testing.B) {
	const providers, dead, perSecond = 400_000, 120_000, 1000
	r := newRig(b, 300, providers)
	for b.Loop() {
		for first := 0; first < dead; first += perSecond {
			var found []bulletin.Entry
			for i := range perSecond {
				found = append(found, bulletin.Entry{Provider: mesh.ProviderID(3 * (i*dead/perSecond + first/perSecond)), Reason: bulletin.Down})
			}
			r.Find(r.clock, found)
			for stage := range Choice + 1 {
				msg := new(Report)
				for _, e := range found {
					msg.Remarks = append(msg.Remarks, Remark{e.Provider, upTo(stage, e.Reason)})
				}
				for seat := 1; seat < 300; seat++ {
					r.reportFrom(seat, msg)
				}
				r.pass(Turn)
			}
		}
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "MB")
	b.ReportMetric(float64(len(Encode(r.fullReport())))/1e3, "full-report-kB")
}
