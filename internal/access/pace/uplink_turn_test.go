package pace

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestDownloadsThatHangUpDoNotUseUpTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := &NewLine(Config{DownloadRate: Piece}).Uplink
		await := func(ctx context.Context) error {
			return (&download{ctx: ctx, uplink: u}).awaitRate(Piece)
		}
		for range 64 {
			ctx, hangUp := context.WithCancel(t.Context())
			time.AfterFunc(5*time.Second, hangUp)
			go func() { _ = await(ctx) }()
			time.Sleep(time.Millisecond)
		}
		time.Sleep(5 * time.Second)
		began := time.Now()
		if err := await(t.Context()); err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("a second's worth of bytes waited %v: %v", time.Since(began), err)
		}
	})
}
