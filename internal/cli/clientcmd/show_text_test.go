package clientcmd

import (
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

func TestAnAuditorThatReportedEverySlotIsNotCalledAbsent(t *testing.T) {
	for slots, want := range map[uint32]string{0: "absent", 9: "absent", 10: "few challenges"} {
		var out strings.Builder
		printAuditors(&out, nil, []client.Auditor{{Doubt: verdict.Absent, Slots: slots}})
		if !strings.HasSuffix(out.String(), "\t"+want+"\n") {
			t.Errorf("with %d slots: %s", slots, &out)
		}
	}
}
