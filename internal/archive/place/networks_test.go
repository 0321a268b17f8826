package place

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

func TestCommandsLookUpOnlyTheNamesThatNoRecentOneHas(t *testing.T) {
	t.Parallel()
	const named = 2 * lookupsAtOnce
	f, address := archivetest.NewFixture(t, 0), "127.0.1.1"
	var lookups atomic.Int64
	f.How.Lookup = func(ctx context.Context, host string) ([]netip.Addr, error) {
		if lookups.Add(1); host == "home0.invalid" || ctx.Err() != nil {
			return nil, errors.New("no answer")
		}
		return []netip.Addr{netip.MustParseAddr(address)}, nil
	}
	var records []archive.Record
	for i := range named + 1 {
		records = append(records, archive.Record{Role: archive.RoleProvider, Name: fmt.Sprint("p", i), URL: fmt.Sprintf("http://home%d.invalid", i), Kind: catalog.Stock})
	}
	check(t, f.Add(records[:named]...))
	want := func(when string, count int64, network string) {
		t.Helper()
		lookups.Store(0)
		c := newCopier(f.Archive, f.How)
		check(t, c.refresh(t.Context()))
		if got := c.networks.byHost["home1.invalid"]; lookups.Load() != count || got != network || c.networks.byHost["home0.invalid"] != "home0.invalid" {
			t.Errorf("%s: %d lookups gave %q; want %d and %q", when, lookups.Load(), got, count, network)
		}
	}
	interrupted, cancel := context.WithCancel(t.Context())
	cancel()
	check(t, newCopier(f.Archive, f.How).refresh(interrupted))
	want("after an interrupted command", named, "127.0.1.0/24")
	want("again", 0, "127.0.1.0/24")
	check(t, f.Add(records[named]))
	want("with a new provider", 1, "127.0.1.0/24")

	address = "127.0.2.1"
	must(RepairSome(t.Context(), f.Archive, Round{Policy: health.Policy{Copies: 1}, Upkeep: true}, f.How))
	want("after the service's round", 0, "127.0.2.0/24")
	address, f.Now = "127.0.3.1", func() time.Time { return time.Now().Add(networksLast + time.Minute) }
	want("a day later", named+1, "127.0.3.0/24")
	check(t, os.Truncate(f.Path(networksFile), 100))
	want("with a damaged cache", named+1, "127.0.3.0/24")
}
