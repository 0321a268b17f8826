package relay

import (
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/upload"
)

func TestASenderLearnsThatADiskFilledInTheMiddleOfARelayedUpload(t *testing.T) {
	_, hosts := startRelays(t, 2)
	url := startHandler(t, hosts, func(w http.ResponseWriter, r *http.Request) {
		if _, err := io.CopyN(io.Discard, r.Body, 1000); err == nil {
			w.WriteHeader(http.StatusInsufficientStorage)
		}
	})
	if err := send(t.Context(), reader.HTTPClient(), fetch.Source{URL: url, Key: daemonKey}, randomBytes(40_000)); !errors.Is(err, upload.ErrNoRoom) {
		t.Errorf("the sender's error is %v", err)
	}
}
