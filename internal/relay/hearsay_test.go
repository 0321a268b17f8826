package relay

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// readDeniedBy challenges an intact copy behind two relays, of which so many call it missing.
func readDeniedBy(t *testing.T, liars int) error {
	data := randomBytes(2000)
	var hosts []string
	for i := range 2 {
		hosts = append(hosts, startDishonest(t, func(w http.ResponseWriter, r *http.Request, honest http.Handler) {
			if i >= liars || strings.HasSuffix(r.URL.Path, relayed.HealthPath) {
				honest.ServeHTTP(w, r)
				return
			}
			w.Header().Set(content.MissingHeader, content.ID(data).String())
			w.WriteHeader(http.StatusNotFound)
		}))
	}
	config := suggesting(hosts)
	config.Listed = listing(hosts...)
	store := folder(t.TempDir())
	must(0, storage.Put(t.Context(), store, content.ID(data), uint64(len(data)), bytes.NewReader(data)))
	_, daemon := startDaemon(t, store, config)
	_, _, err := reader.Challenge(t.Context(), daemon, content.ID(data), uint64(len(data)), 0, 1)
	return err
}

func TestWhatAllRelaysSayOfACopyIsHearsay(t *testing.T) {
	if err := readDeniedBy(t, 1); err != nil {
		t.Errorf("with one honest relay, a challenge gives %v", err)
	}
	if err := readDeniedBy(t, 2); !fetch.Hearsay(err) {
		t.Errorf("this counts as the daemon's own answer: %v", err)
	}
}

// See journal/limits/relays-fail-a-provider.md.
//
// Limit (way): All of a provider's relays together can fail it, and make its intact copies unavailable. Any one
// of them sees readers' addresses and jobs' output.
// To avoid it: Use relays of different owners, or open a port.
func TestLimitAllRelaysTogetherCanFailAProvider(t *testing.T) {
	err := readDeniedBy(t, 2)
	knownbug.Expect(t, err != nil, "a challenge of an intact copy gives %v", err)
}
