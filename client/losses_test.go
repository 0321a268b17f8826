package client_test

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

func TestAnAdmissionNamesTheRunningEpochThoughTheClockIsWrong(t *testing.T) {
	w := newWorld(t)
	w.pass(3)
	c := w.open(client.Options{})
	v := must(c.Latest(t.Context()))
	for _, test := range []struct {
		skew    time.Duration
		running client.Epoch
	}{{0, 4}, {-time.Hour, 4}, {-99 * time.Hour, 4}, {time.Hour, 4}, {5 * time.Hour, 4}, {time.Hour, 5}, {5 * time.Hour, 9}} {
		var taken atomic.Uint64
		for _, s := range w.auditors {
			s.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
				if e := must(batch.DecodeAdmission(must(io.ReadAll(r.Body)))).Epoch; e == test.running || e == test.running+1 {
					taken.Store(uint64(e))
				} else {
					out.WriteHeader(http.StatusUnprocessableEntity)
				}
			}))
		}
		w.skew.Store(int64(test.skew))
		err := c.Admit(t.Context(), v, catalogtest.ProviderKey(0), 0, []client.ItemID{content.ID(w.data)})
		if err != nil || client.Epoch(taken.Load()) != test.running {
			t.Errorf("%+v: admitted for epoch %d: %v", test, taken.Load(), err)
		}
	}
}

func TestAHungAuditorHoldsUpNoAdmissionWhileAVerdictIsLate(t *testing.T) {
	w := newWorld(t)
	w.pass(3)
	c := w.open(client.Options{})
	v := must(c.Latest(t.Context()))
	for i, s := range w.auditors {
		s.serve(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
			if epoch := must(batch.DecodeAdmission(must(io.ReadAll(r.Body)))).Epoch; i == 0 {
				<-r.Context().Done()
			} else if epoch != 5 {
				out.WriteHeader(http.StatusUnprocessableEntity)
			}
		}))
	}
	w.skew.Store(int64(time.Hour))
	ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second) // less than the limit on one request
	defer cancel()
	if err := c.Admit(ctx, v, catalogtest.ProviderKey(0), 0, []client.ItemID{content.ID(w.data)}); err != nil {
		t.Error(err)
	}
}
