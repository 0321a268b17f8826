package relay

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

func TestAClockThatIsBrieflyInAnotherMonthKeepsTheCount(t *testing.T) {
	config := Config{Monthly: 100, CountFile: filepath.Join(t.TempDir(), "count")}
	must(0, os.WriteFile(config.CountFile, []byte(`{"month":"2000-01","bytes":100}`), 0o600))
	must(0, must(newTraffic(config)).save())
	bubble.Test(t, func(t *testing.T) { // whose clock begins in that month
		if must(newTraffic(config)).check() == nil {
			t.Error("the month's traffic begins again")
		}
	})
}
