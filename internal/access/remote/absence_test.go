package remote

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

func TestAHungServerDelaysASearchOfHistoryOnce(t *testing.T) {
	t.Run("auditors", func(t *testing.T) { hungServerDelaysOnce(t, false) })
	t.Run("named servers", func(t *testing.T) { hungServerDelaysOnce(t, true) })
}

func hungServerDelaysOnce(t *testing.T, named bool) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		p := poolOf(4, func(r *http.Request) (*http.Response, error) {
			if r.URL.Host != "3" {
				return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
			} else if time.Since(began) < time.Minute && !wait.For(r.Context(), forever) {
				return nil, context.Cause(r.Context())
			}
			return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
		})
		if !named {
			p.options.Servers = nil
		}
		get := func() error {
			_, err := Race(t.Context(), p, Small, func(ctx context.Context, s Server) ([]byte, error) { return s.Get(ctx, "old", 1) })
			return err
		}
		for range 16 {
			if err := get(); !MostLack(err) || Absent(err) == named {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took > patience+time.Second {
			t.Errorf("16 files took %v", took)
		}
		time.Sleep(time.Minute)
		if err := get(); err != nil {
			t.Errorf("once it is back, with the only copy: %v", err)
		}
	})
}

func TestOneStalledRequestHidesNoOtherFileOfItsServer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := poolOf(4, func(r *http.Request) (*http.Response, error) {
			if r.URL.Host != "3" {
				return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
			} else if delay := map[bool]time.Duration{true: forever, false: time.Second}; !wait.For(r.Context(), delay[r.URL.Path == "/stalls"]) {
				return nil, context.Cause(r.Context())
			}
			return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
		})
		for _, name := range []string{"stalls", "older"} {
			_, err := Race(t.Context(), p, Small, func(ctx context.Context, s Server) ([]byte, error) { return s.Get(ctx, name, 1) })
			if (err == nil) != (name == "older") {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

func TestNoFileIsAbsentUntilEachNamedServerSaysSo(t *testing.T) {
	for _, status := range []int{0, http.StatusServiceUnavailable, http.StatusNotFound} { // 0 hangs
		bubble.Test(t, func(t *testing.T) {
			began := time.Now()
			p := poolOf(5, func(r *http.Request) (*http.Response, error) {
				if r.URL.Host != "0" {
					return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, nil
				} else if status == 0 && !wait.For(r.Context(), forever) {
					return nil, context.Cause(r.Context())
				}
				return &http.Response{StatusCode: status, Body: http.NoBody}, nil
			})
			p.options.Servers = p.options.Servers[:1] // the others are auditors
			for range 16 {
				_, err := Race(t.Context(), p, Small, func(ctx context.Context, s Server) ([]byte, error) { return s.Get(ctx, "old", 1) })
				if Absent(err) != (status == http.StatusNotFound) {
					t.Fatalf("with status %d, absent is %v: %v", status, Absent(err), err)
				}
			}
			if took := time.Since(began); took > patience+time.Second {
				t.Errorf("with status %d, 16 files took %v", status, took)
			}
		})
	}
}
