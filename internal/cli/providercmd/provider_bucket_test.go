package providercmd

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

func TestADaemonStartsWithAWarningWhileItsBucketHangs(t *testing.T) {
	t.Parallel()
	s3 := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/hung") {
			<-r.Context().Done()
		}
		w.WriteHeader(http.StatusForbidden)
	}))
	defer s3.Close()
	ctx, cancel := context.WithTimeout(t.Context(), storage.StallLimit)
	defer cancel()
	for bucket, starts := range map[string]bool{"hung": true, "forbidden": false} {
		f, log := new(providerServeFlags), new(strings.Builder)
		noError(t, f.command().ParseFlags([]string{"--bucket", s3.URL + "/" + bucket, "--region", "r", "--state", t.TempDir()}))
		f.config.Log = slog.New(slog.NewTextHandler(log, nil))
		if err := f.openStore(ctx); (err == nil) != starts || strings.Contains(log.String(), "WARN") != starts {
			t.Errorf("a %s bucket gives %v, and the log %q", bucket, err, log)
		}
	}
}
