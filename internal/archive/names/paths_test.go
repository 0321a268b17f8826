package names_test

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive/names"
)

func TestAnEmptyPathDoesNotMeanThePresentFolder(t *testing.T) {
	t.Parallel()
	_, err := names.Absolute("")
	wantError(t, err, "empty")
}
