package line

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func TestOneDeadPeerDoesNotGetSoundOnesOnAThinLineGivenUpOn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l, try := New(), narrow(4)
		l.Mute = (&thinLine{perCall: 150 * time.Millisecond}).mute
		var all sync.WaitGroup
		all.Go(func() { carryAll(t.Context(), l, 1, "dead", hang) })
		for _, peer := range named("sound", 63) {
			all.Go(func() {
				if failed, _ := carryAll(t.Context(), l, 1, peer, try); failed > 0 {
					t.Errorf("%s was given up on", peer)
				}
			})
		}
		all.Wait()
	})
}

// besideUpload runs test while a transfer of an hour is under way.
func besideUpload(t *testing.T, perCall time.Duration, test func(t *testing.T, l *Line, uploading *atomic.Bool)) {
	bubble.Test(t, func(t *testing.T) {
		l := New()
		l.Mute = (&thinLine{perCall: perCall}).mute
		var uploading atomic.Bool
		var upload sync.WaitGroup
		upload.Go(func() {
			carryAll(t.Context(), l, 1, "slow", func() error { uploading.Store(true); time.Sleep(time.Hour); uploading.Store(false); return nil })
		})
		time.Sleep(time.Second)
		test(t, l, &uploading)
		upload.Wait()
	})
}

func TestARetryDoesNotWaitForWholeUploads(t *testing.T) {
	for _, peer := range []string{"dead", "hung", "sound"} {
		besideUpload(t, 0, func(t *testing.T, l *Line, _ *atomic.Bool) {
			began, try, want := time.Now(), hang, int64(4)
			if peer == "sound" {
				try, want = narrow(1), 0
			}
			failed, _ := carryAll(t.Context(), l, 4, peer, try)
			if carryAll(t.Context(), l, 1, "other", narrow(1)); failed != want || time.Since(began) > time.Minute {
				t.Errorf("%d transfers with a %s peer failed, and the next was through after %v", failed, peer, time.Since(began))
			}
		})
	}
}

func TestAPeerIsNotBlamedBesideAnUploadThatFillsTheLine(t *testing.T) {
	for _, perCall := range []time.Duration{2 * time.Second, 2 * limit} {
		besideUpload(t, perCall, func(t *testing.T, l *Line, uploading *atomic.Bool) {
			failed, _ := carryAll(t.Context(), l, 4, "sound", func() error {
				if uploading.Load() {
					return hang()
				}
				return nil
			})
			if failed > 0 {
				t.Errorf("%d failed", failed)
			}
		})
	}
}
