//go:build !linux || !(amd64 || arm64)

package sandbox

import (
	"errors"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/job"
)

func TestAJobIsRefusedWhereItsProcessCannotBeConfined(t *testing.T) {
	var pool Pool
	defer pool.Close()
	_, err := pool.runWhole(t.Context(), patient(), jobOf(patient(), job.WordCount, 1), job.WordCount, strings.NewReader("a"))
	if !errors.Is(err, ErrUnconfined) || !errors.Is(Available(), ErrUnconfined) {
		t.Errorf("the job gave %v", err)
	}
}
