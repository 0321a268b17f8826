package auditor

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func TestAReplayedAdmissionCostsItsProviderNoFurtherRead(t *testing.T) {
	var tests admissionTests
	reads := 0
	for i := range 10 {
		served := i%2 == 0
		if got := tests.once(&batch.Admission{Signature: keys.Signature{byte(i % 2)}}, func() bool { reads++; return served }); got != served {
			t.Errorf("call %d gives %t", i, got)
		}
	}
	if reads != 2 {
		t.Errorf("two admissions took %d reads", reads)
	}
}
