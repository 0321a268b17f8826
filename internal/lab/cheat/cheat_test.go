package cheat

import (
	"context"
	"crypto/rand"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/lab/homeline"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

const size = 600 << 10

var id, item = content.InMemory(func() []byte {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return data
}())

// holder starts a daemon that has the item, behind a front.
func holder(t *testing.T, conducts ...Conduct) *Front {
	daemon := provider.NewServer(provider.Config{Log: slog.New(slog.DiscardHandler), DownloadRate: 1 << 30,
		Store: storage.Lent(func(want mesh.ItemID) (content.Item, error) {
			if want != id {
				return content.Item{}, fs.ErrNotExist
			}
			return item, nil
		})})
	server := httptest.NewServer(daemon)
	front, err := Start("127.0.0.1:0", strings.TrimPrefix(server.URL, "http://"), homeline.Shape{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { front.Close(); server.Close(); daemon.Close() })
	front.Behave(conducts...)
	return front
}

// serves reports whether a front sends the item's first bytes, if each step may take that long.
func serves(t *testing.T, f *Front, length uint64, patience time.Duration) bool {
	reader := fetch.New(fetch.Config{Allow: fetch.Loopback, Timeout: patience})
	_, err := reader.Read(t.Context(), io.Discard, fetch.Source{URL: f.URL()}, id, size, 0, length)
	return err == nil
}

const ample, brief = time.Minute, 300 * time.Millisecond

func TestARefuserAnswersChallengesAndNoDownloads(t *testing.T) {
	for name, conduct := range map[string]Conduct{
		"refuses": Reply(http.StatusServiceUnavailable), "truncates": Truncate(8 << 10), "trickles": Trickle(2 << 10), "is silent": Silence,
	} {
		f := holder(t, When(Downloads, conduct))
		if challenge, download := serves(t, f, 1024, ample), serves(t, f, size, brief); !challenge || download {
			t.Errorf("one that %s: challenge %v, download %v", name, challenge, download)
		}
	}
}

func TestABorrowerServesOnlyWhileEnoughLendersDo(t *testing.T) {
	lenders := []*Front{holder(t), holder(t), holder(t)}
	borrower := holder(t, From(Borrowing(func(id mesh.ItemID) ([]Lender, int) {
		all, _ := Holders(lenders[0].URL(), lenders[1].URL(), lenders[2].URL())(id)
		return all, 2
	})))
	lenders[0].Behave(Reply(http.StatusServiceUnavailable))
	if !serves(t, borrower, size, ample) {
		t.Fatal("two lenders are not enough")
	}
	if _, received := borrower.Line.Traffic(); received < 2*size {
		t.Errorf("it served the item after fetching %d bytes", received)
	}
	lenders[1].Behave(Reply(http.StatusServiceUnavailable))
	if serves(t, borrower, 1024, brief) {
		t.Error("one lender is enough")
	}
}

func TestADropperLacksItsShareOfAnySpan(t *testing.T) {
	const period = 64 << 10
	var lacked atomic.Uint64
	supply := Dropping(0.25, period, func(_ context.Context, _ *homeline.Line, s Span) error {
		lacked.Add(s.Length)
		return nil
	})
	for _, step := range []uint64{1000, 1024, period, 10 * period} {
		lacked.Store(0)
		all := Span{id, 0, 10 * period}
		for at := uint64(0); at < all.end(); at += step {
			_ = supply(t.Context(), nil, all.part(at, step))
		}
		if lacked.Load() != all.Length/4 {
			t.Errorf("in reads of %d bytes it lacks %d of %d", step, lacked.Load(), all.Length)
		}
	}
	if serves(t, holder(t, From(Dropping(0.01, period, Nowhere))), size, ample) {
		t.Error("one with holes serves the whole item")
	}
}

func TestADiskServesOneReadAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, began := &Disk{Rate: 1 << 20, Seek: time.Second}, time.Now()
		disk.Stall(10 * time.Second)
		_ = disk.Supply(t.Context(), nil, Span{id, 0, 2 << 20})
		if took := time.Since(began); took != 14*time.Second {
			t.Errorf("2 MiB behind a stall took %v", took)
		}
	})
}
