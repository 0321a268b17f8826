package grade

import (
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/lab/record"
)

func TestRequestsOfAllProcessesAreWeighedByTheirNumber(t *testing.T) {
	process := func(count int, millis float64) record.Entry {
		took := slices.Repeat([]float64{millis}, count)
		return record.Entry{Note: "get", Latency: new(record.LatencyOf(took, 1)), Millis: record.Thinned(took)}
	}
	got := requests([]record.Entry{process(50, 9000), process(9000, 10), process(950, 300)})["get"]
	if want := (record.Latency{Done: 10000, Failed: 3, P50: 10, P99: 300, Max: 9000}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
