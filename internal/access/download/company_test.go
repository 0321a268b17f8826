package download

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func TestUnrelatedDownloadsOnANarrowLineAllFinishAndBlameNoHolder(t *testing.T) {
	const size = 40_000
	for _, rate := range []int64{10_000, 100_000} {
		for _, holders := range []int{1, 3} {
			for _, apart := range []time.Duration{0, 20 * time.Millisecond, time.Second} {
				synctest.Test(t, func(t *testing.T) {
					company, network, it := new(Company), &narrowLine{rate: rate}, servers{{}, {}, {}}[:holders].item(size)
					var readers sync.WaitGroup
					for i := range 30 {
						readers.Go(func() {
							time.Sleep(time.Duration(i) * apart)
							for range 2 {
								var got bytes.Buffer
								shares, err := Range(t.Context(), company.Join(network), it, 0, size, &got)
								for _, share := range shares {
									err = errors.Join(err, share.Err)
								}
								if err != nil || !bytes.Equal(got.Bytes(), data[:size]) {
									t.Errorf("%d holders at %d bytes a second, for readers %v apart, gave %d bytes: %v", holders, rate, apart, got.Len(), err)
								}
							}
						})
					}
					readers.Wait()
				})
			}
		}
	}
}

func TestReadersOfADeadHolderHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := servers{{}, {rate: mb}}
		company, dead, sound := new(Company), all.item(mb), all.item(mb)
		dead.Holders, sound.Holders = dead.Holders[:1], sound.Holders[1:]
		var readers sync.WaitGroup
		defer readers.Wait()
		for range 60 {
			began := time.Now()
			readers.Go(func() {
				if _, err := Range(t.Context(), company.Join(all), dead, 0, mb, io.Discard); err == nil || time.Since(began) > 30*time.Second {
					t.Errorf("a read of the dead holder took %v: %v", time.Since(began), err)
				}
			})
			if _, err := Range(t.Context(), company.Join(all), sound, 0, mb, io.Discard); err != nil || time.Since(began) > time.Second {
				t.Errorf("a second's work took %v: %v", time.Since(began), err)
			}
		}
	})
}

// A slowRelay gives all of its rate to the reads of one favoured holder, if there are any.
type slowRelay struct {
	favoured string
	hogs     atomic.Int64
}

func (r *slowRelay) Read(ctx context.Context, w io.Writer, from fetch.Source, id mesh.ItemID, size, offset, length uint64) (uint64, error) {
	if from.URL == r.favoured {
		r.hogs.Add(1)
		defer r.hogs.Add(-1)
	} else if r.hogs.Load() > 0 {
		time.Sleep(fetch.DefaultTimeout)
		return 0, os.ErrDeadlineExceeded
	}
	return servers{{rate: 100_000}}.Read(ctx, w, fetch.Source{}, id, size, offset, length)
}

func TestAHolderIsNotBlamedWhileOthersFillItsRelay(t *testing.T) {
	const size = 4 * mb
	behind := func(key byte, relays ...string) fetch.Source {
		return fetch.Source{URL: relayed.Address{Key: keys.SignKey{key}, Relays: relays}.String()}
	}
	synctest.Test(t, func(t *testing.T) {
		hog, starved := behind(1, "one.example:7700"), behind(2, "two.example:7700", "one.example:7700")
		company, network := new(Company), &slowRelay{favoured: hog.URL}
		var readers sync.WaitGroup
		for _, from := range []fetch.Source{hog, starved, hog} {
			readers.Go(func() {
				var got bytes.Buffer
				if _, err := company.Join(network).Read(t.Context(), &got, from, mesh.ItemID{}, size, 0, size); err != nil || !bytes.Equal(got.Bytes(), data[:size]) {
					t.Errorf("%s gave %d bytes: %v", from.URL, got.Len(), err)
				}
			})
			time.Sleep(7 * time.Second)
		}
		readers.Wait()
	})
}
