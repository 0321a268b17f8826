package download

import (
	"bytes"
	"context"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/line"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A narrowLine divides its rate evenly among reads, and has a Fetcher's limit for each group.
type narrowLine struct {
	rate    int64
	reading atomic.Int64
}

func (l *narrowLine) Read(ctx context.Context, w io.Writer, _ fetch.Source, _ mesh.ItemID, _, offset, length uint64) (n uint64, err error) {
	const tick = 100 * time.Millisecond
	l.reading.Add(1)
	defer l.reading.Add(-1)
	for n < length {
		size, began := min(length-n, content.GroupSize), time.Now()
		for got := int64(0); got < int64(size); got += l.rate / int64(time.Second/tick) / l.reading.Load() {
			if time.Sleep(tick); ctx.Err() != nil {
				return n, ctx.Err()
			} else if time.Since(began) > fetch.DefaultTimeout {
				return n, os.ErrDeadlineExceeded
			}
		}
		_, _ = w.Write(data[offset+n:][:size])
		n += size
	}
	return n, nil
}

func TestDownloadsThatStarveEachOtherAllFinish(t *testing.T) {
	const items, size = 48, 40_000
	for _, rate := range []int64{10_000, 100_000} {
		for _, holders := range []int{1, 3} {
			synctest.Test(t, func(t *testing.T) {
				r, it := Over(line.New(), &narrowLine{rate: rate}), servers{{}, {}, {}}[:holders].item(size)
				var downloads sync.WaitGroup
				began := time.Now()
				for i := range items {
					downloads.Go(func() {
						time.Sleep(time.Duration(i) * 20 * time.Millisecond)
						var got bytes.Buffer
						if _, err := Range(t.Context(), r, it, 0, size, &got); err != nil || !bytes.Equal(got.Bytes(), data[:size]) {
							t.Errorf("%d holders at %d bytes a second gave %d bytes: %v", holders, rate, got.Len(), err)
						}
					})
				}
				downloads.Wait()
				if took, least := time.Since(began), time.Duration(items*size/rate)*time.Second; took > 3*least {
					t.Errorf("%d holders at %d bytes a second took %v for the work of %v", holders, rate, took, least)
				}
			})
		}
	}
}

func TestAHungRacerStopsOtherDownloadsForOneTimeLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := servers{{rate: 20_000}, {}, {rate: mb}}
		r, slow, sound := Over(line.New(), all), all.item(mb), all.item(mb)
		slow.Holders, sound.Holders = slow.Holders[:2], sound.Holders[2:]
		var downloads sync.WaitGroup
		defer downloads.Wait()
		read := func(it Item) {
			var got bytes.Buffer
			if _, err := Range(t.Context(), r, it, 0, mb, &got); err != nil || !bytes.Equal(got.Bytes(), data[:mb]) {
				t.Errorf("%d bytes: %v", got.Len(), err)
			}
		}
		downloads.Go(func() { read(slow) })
		began := time.Now()
		for range 30 {
			read(sound)
		}
		if took := time.Since(began); took > 32*time.Second+fetch.DefaultTimeout {
			t.Errorf("30 s of work took %v", took)
		}
	})
}

// An outage makes every read time out that runs at a given moment.
type outage struct {
	Reader
	at time.Time
}

func (o outage) Read(ctx context.Context, w io.Writer, from fetch.Source, id mesh.ItemID, size, offset, length uint64) (uint64, error) {
	if time.Now().After(o.at) {
		return o.Reader.Read(ctx, w, from, id, size, offset, length)
	}
	until, cancel := context.WithDeadline(ctx, o.at)
	defer cancel()
	n, err := o.Reader.Read(until, w, from, id, size, offset, length)
	if err != nil && ctx.Err() == nil {
		time.Sleep(fetch.DefaultTimeout)
	}
	return n, err
}

func TestAfterAnOutageAFastHolderStillRacesASlowOne(t *testing.T) {
	for _, all := range []servers{{{rate: 2 * mb}, {rate: 20_000}}, {{rate: 20_000}, {rate: 2 * mb}}} {
		synctest.Test(t, func(t *testing.T) {
			var got bytes.Buffer
			began := time.Now()
			_, err := Range(t.Context(), Over(line.New(), outage{all, began.Add(2 * time.Second)}), all.item(12*mb), 0, 12*mb, &got)
			if took := time.Since(began); err != nil || !bytes.Equal(got.Bytes(), data[:12*mb]) || took > 25*time.Second {
				t.Errorf("%d bytes took %v: %v", got.Len(), took, err)
			}
		})
	}
}
