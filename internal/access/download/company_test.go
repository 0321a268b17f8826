package download

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"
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
