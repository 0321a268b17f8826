package auditor

import (
	"errors"
	"io"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func TestAReplayedAdmissionCostsItsProviderNoFurtherRead(t *testing.T) {
	var tests admissionTests
	reads := 0
	for i := range 10 {
		want := []error{nil, io.EOF}[i%2]
		if got := tests.once(&batch.Admission{Signature: keys.Signature{byte(i % 2)}}, func() error { reads++; return want }); !errors.Is(got, want) {
			t.Errorf("call %d gives %v", i, got)
		}
	}
	if reads != 2 {
		t.Errorf("two admissions took %d reads", reads)
	}
}
