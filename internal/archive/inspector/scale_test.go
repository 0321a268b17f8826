package inspector

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/inspector/rule"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// BenchmarkFullScale times what the main goroutine does for 40,000 providers. No test is run.
func BenchmarkFullScale(b *testing.B) {
	const count = 40_000
	providers, h := catalogtest.Providers(count), &health.Health{Epoch: 1}
	for i := range providers {
		providers[i].Key, providers[i].URL = meshtest.Key(fmt.Sprint(i)).Public().Sign, fmt.Sprintf("http://192.0.2.1:%d", i+1)
		h.Providers = append(h.Providers, verdict.ProviderRow{Standing: verdict.Passing})
	}
	m := catalogtest.Found(b, meshtest.New(4), providers, catalogtest.Items(10*count, count, 4))
	nowhere := func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no route") }
	in := New(Config{
		Archive: &archive.Archive{Dir: b.TempDir(), Genesis: m.Genesis, Version: m.Version}, Gap: rule.DefaultGap,
		Fetcher: fetch.New(fetch.Config{Allow: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}, Dial: nowhere}), Log: slog.New(slog.DiscardHandler),
	})
	in.view, in.secret = &view{Version: m.Version, health: h}, m.Archive
	in.follow(&view{Version: m.Version, health: h})
	for p := range mesh.ProviderID(count) {
		for test := range rule.Test(rule.Tests) {
			in.enter(p, rule.Observation{Test: test, Outcome: inspection.Passed, Served: 1}, "", time.Now())
		}
	}
	b.Run("look", func(b *testing.B) {
		for b.Loop() {
			in.follow(&view{Version: m.Version, health: h})
		}
	})
	b.Run("tick", func(b *testing.B) {
		for b.Loop() {
			in.startTests(b.Context(), time.Time{})
		}
	})
	b.Run("pause", func(b *testing.B) {
		now := time.Now()
		for p := mesh.ProviderID(0); b.Loop(); p = (p + 7919) % count {
			now = now.Add(rule.DefaultGap / count)
			in.planPause(p, now)
		}
	})
	b.Run("save", func(b *testing.B) {
		for b.Loop() {
			in.save()
		}
		b.ReportMetric(float64(must(os.Stat(in.Archive.Path(notesFile))).Size())/1e6, "MB")
	})
}
