package webhook

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/status"
)

func TestEachDropIsDeliveredOnceThoughTheHookWasDown(t *testing.T) {
	heard, answers := make(chan uint64, 10), make(chan int, 10)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var event ArchiveEvent
		answer := <-answers
		if err := json.NewDecoder(r.Body).Decode(&event); err == nil && answer == http.StatusOK {
			heard <- event.Drop.Items
		}
		w.WriteHeader(answer)
	}))
	defer server.Close()
	for _, answer := range []int{500, 200, 500, 200, 200, 200} {
		answers <- answer
	}
	folder, s := &archive.Archive{Dir: t.TempDir()}, &status.Status{Service: new(status.Service)}
	for _, drop := range []status.Drop{{Change: 7, Items: 5, Total: 5}, {Change: 9, Items: 1, Total: 6}, {Change: 9, Items: 2, Total: 8}} {
		s.Service.Drops = append(s.Service.Drops, drop) // the last has displaced the one before
		_ = TellOfArchive(t.Context(), server.URL, folder, s)
	}
	if err := TellOfArchive(t.Context(), server.URL, folder, s); err != nil || len(heard) != 3 {
		t.Fatalf("it has heard of %d drops: %v", len(heard), err)
	}
	if got := fmt.Sprint(<-heard, <-heard, <-heard); got != "5 1 2" {
		t.Errorf("it has heard of drops of %s items", got)
	}
}
