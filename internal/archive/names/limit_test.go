package names_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

// The encrypted names are public, so whoever copied them before a rotation has them whatever is deleted after it.
// See journal/limits/names-under-a-retired-key.md.
//
// Limit (keys): A retired or stolen key of the archive still opens the names that were stored under it, dropped ones included.
func TestLimitARetiredKeyReadsTheNamesThatWereStoredUnderIt(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFounded(t)
	f.ImportFiles(1)
	placeTwoCopies(f)
	retired := f.Secret
	check(t, f.RotateKey(meshtest.Key("next")))
	if _, err := f.RecoverWith(retired); err != nil {
		t.Error("the retired key does not open the names that were stored under it:", err)
	}
	t.Skip("the retired key opens them")
}
