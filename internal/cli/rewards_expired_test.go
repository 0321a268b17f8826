package cli

import (
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// Pay is held in epochs 2 to 4, and verdict 5 settles it. Then one verdict goes, or all up to it go by age.
func TestRewardsPaysAHoldInFullOrFailsOnceVerdictsAreGone(t *testing.T) {
	for _, gone := range []mesh.Epoch{1, 3, 4} {
		for _, byAge := range []bool{true, false} {
			m := publishtest.New(t, holdingMesh(t, catalogtest.Items(1, 3, 3)))
			thin := publishtest.Epoch{Silent: []mesh.AuditorID{4, 5, 6}}
			for _, e := range []publishtest.Epoch{{}, thin, thin, thin, {}, {}, {}} {
				m.Close(e)
			}
			var err error
			if byAge {
				if m.Published, err = publish.OpenAt(m.Root, m.Genesis, m.Genesis.Schedule.EpochLength()*time.Duration(6-gone), m.Last.Epoch); err == nil {
					err = m.Published.Tidy()
				}
			} else if err = os.RemoveAll(m.Published.Path(layout.Epoch(gone))); err == nil {
				m.Published, err = publish.Open(m.Root, m.Genesis, 0)
			}
			if err != nil {
				t.Fatal(err)
			}
			server := httptest.NewServer(m.Handler())
			for _, more := range []string{"", "--provider provider-0"} {
				for _, epoch := range []mesh.Epoch{2, 4} {
					kept := gone < epoch
					args := strings.Fields(fmt.Sprintf("rewards --budget 300 --csv --from %d --to %[1]d --only %s", epoch, more))
					code, out := try(t, append(args, "--genesis", filepath.Join(m.Root, layout.Genesis), "--state", t.TempDir(), "--server", server.URL)...)
					if paid := strings.Contains(out, `"provider-0",80`); (code == 0) != kept || paid != kept {
						t.Errorf("without verdict %d (by age: %v), %s exits with %d:\n%s", gone, byAge, args, code, out)
					}
				}
			}
			server.Close()
		}
	}
}
