package providercmd

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// A provider gets a copy, gives it up and is retired, with or without a verdict before each step.
func TestALeaverIsNotChallengedAfterItIsToldToSwitchOff(t *testing.T) {
	for pauses := range 8 {
		providers := catalogtest.Providers(2)
		without := catalog.Item{ID: mesh.ItemID{1}, Size: 1, Holders: []catalog.Holder{{Provider: 0}}}
		with := catalog.Item{ID: mesh.ItemID{1}, Size: 1, Holders: []catalog.Holder{{Provider: 0}, {Provider: 1}}}
		m := publishtest.New(t, catalogtest.New(t, 4, providers, []catalog.Item{without}))
		server := httptest.NewServer(m.Handler())
		t.Cleanup(server.Close)
		c, err := client.New(m.Genesis, client.Options{StateDir: t.TempDir(), Servers: []string{server.URL}, OnlyServers: true, Now: func() time.Time {
			return m.Genesis.Schedule.Cutoff(m.Last.Epoch).Add(time.Second)
		}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(c.Close)

		leaver, told := providers[1], false
		leaver.Retired = true
		epochs := func(n int) {
			for range n {
				m.Close(publishtest.Epoch{})
				v, err := c.Latest(t.Context())
				if err != nil {
					t.Fatal(err)
				}
				row, err := v.Provider(t.Context(), leaver.ID)
				if err != nil || told && row.Runs > 0 {
					t.Fatalf("pauses %03b: epoch %d challenged a provider that was told to switch off (%v)", pauses, v.Epoch, err)
				}
				told = told || hasLeft(t.Context(), c, v, row)
			}
		}
		for i, step := range []catalog.Draft{{Items: catalog.Sorted(with)}, {Items: catalog.Sorted(without)}, {Providers: []catalog.Provider{leaver}}} {
			epochs(pauses >> i & 1)
			m.Change(t, step)
		}
		if epochs(3); !told {
			t.Errorf("pauses %03b: the provider is not told to switch off, although its retirement is in force", pauses)
		}
	}
}
