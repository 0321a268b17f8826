package reception

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

func TestNoServerProvesThatItIsAProviderWithNoKey(t *testing.T) {
	stranger := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(make([]byte, len(keys.Signature{})))
	}))
	defer stranger.Close()
	if len(DialBack(t.Context(), stranger.Client(), []string{stranger.URL}, keys.SignKey{})) == 0 {
		t.Error("a signature of zeros was accepted")
	}
}
