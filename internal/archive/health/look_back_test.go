package health

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestAFewMissedEpochsDoNotDoubleTheWaitForAudits(t *testing.T) {
	for _, c := range []struct {
		now    mesh.Epoch
		needed uint64
		want   []mesh.Epoch
	}{
		{18, 18, nil},
		{25, 18, []mesh.Epoch{7, 1}},
		{200, 18, []mesh.Epoch{182, 176, 164, 128, 56}},
		{200, 2, []mesh.Epoch{198, 196, 192, 184}},
	} {
		if got := LookBack(c.now, 1, c.needed); !slices.Equal(got, c.want) {
			t.Errorf("for %d epochs, verdict %d looks back to %v, want %v", c.needed, c.now, got, c.want)
		}
	}
}
