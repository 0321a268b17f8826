package modulecache

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func TestKeptModulesAreBoundedAndAreEachClientsOwn(t *testing.T) {
	r, all := rand.New(rand.NewPCG(1, 0)), make([]byte, 2*MaxBytes)
	var m Cache
	for i := range 3000 {
		key := Key{Hash: mesh.Hash{byte(i), byte(i >> 8)}}
		module := all[:1+r.IntN(len(all)>>(i/150))]
		m.Add(key, module)
		total := 0
		for _, k := range m.kept.Values() {
			total += len(k)
		}
		if m.kept.Len() > keptModules || total > max(MaxBytes, len(module)) {
			t.Fatalf("%d modules take %d bytes", m.kept.Len(), total)
		}
		if len(m.use(key)) != len(module) || m.use(Key{job.ClientTag{1}, key.Hash}) != nil {
			t.Fatal("the newest module is gone, or another client has it")
		}
	}
}

func TestJobsThatBeginTogetherWaitForOneUploadButNotForOneThatNeverComes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, c := range []struct{ begins, arrives bool }{{true, true}, {true, false}, {false, false}} {
			var m Cache
			if m.Find(t.Context(), Key{}) != nil {
				t.Fatal("it has a module that nobody sent")
			}
			second := make(chan []byte)
			go func() { second <- m.Find(t.Context(), Key{}) }()
			synctest.Wait()
			if c.begins {
				end := m.Arriving(Key{})
				time.Sleep(10 * moduleWait)
				if c.arrives {
					m.Add(Key{}, job.WordCount)
				}
				end()
			}
			if got := <-second; (got != nil) != c.arrives || len(m.awaited) > 0 {
				t.Errorf("%+v: the second job got %d bytes, and %d modules are awaited", c, len(got), len(m.awaited))
			}
		}
	})
}
