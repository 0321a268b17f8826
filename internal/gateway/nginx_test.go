package gateway

import (
	"strings"
	"testing"
)

func TestNginxMayStoreAWholeFileAsExpiredAndNoPartOrError(t *testing.T) {
	overBothProtocols(t, func(t *testing.T, source *fakeSource, path string) {
		for ranges, want := range map[string]bool{"": true, "bytes=1-2": false, "bytes=999999-": false} {
			var sent strings.Builder
			must(0, visitor{}.ask(newGateway(source, 0), "GET "+path, "Range", ranges).Header().Write(&sent))
			before, _, forbidden := strings.Cut(strings.ToLower(sent.String()), "cache-control: no-")
			if !forbidden || strings.Contains(before, "x-accel-expires: @1") != want || strings.Contains(sent.String(), "X-Accel") != want {
				t.Errorf("%q gave\n%s", ranges, &sent)
			}
		}
	})
}
