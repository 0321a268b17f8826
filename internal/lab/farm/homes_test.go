package farm

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestMachinesOfAHomeWaitForOneLine(t *testing.T) {
	s, err := scenario.Parse([]byte("{auditors: 4, providers: 3, items: 9, epoch: 1h, acts: [{do: share_line, providers: [0, 1], machines: 2, kbit: 2000}]}"))
	if err != nil {
		t.Fatal(err)
	}
	const each = 12 * time.Millisecond
	now := time.Unix(1e9, 0)
	hs := newHomes(world.New(s, world.Hosts{}, now))
	for i := range 100 {
		if shared, alone := hs.visit(mesh.ProviderID(i%2), now, true), hs.visit(2, now, true); shared != time.Duration(i+1)*each || alone != 0 {
			t.Fatalf("answer %d took %v on the shared line, and %v on none", i, shared, alone)
		}
	}
	if took := hs.visit(0, now.Add(time.Minute), true); took != each || hs.all[0].visits.Peak != 100 {
		t.Errorf("a later answer took %v, and the peak is %d", took, hs.all[0].visits.Peak)
	}
}
