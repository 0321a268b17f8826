package remote_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// oneAhead answers for a whole roster. The holder alone has the newer head, and is slow.
type oneAhead struct {
	holder       string
	older, newer *verdict.Head
}

func (o oneAhead) RoundTrip(r *http.Request) (*http.Response, error) {
	head := o.older
	if fmt.Sprint(r.URL.Scheme, "://", r.URL.Host) == o.holder {
		if head = o.newer; !wait.For(r.Context(), time.Second) {
			return nil, r.Context().Err()
		}
	}
	w := httptest.NewRecorder()
	_, _ = w.Write(head.Encode())
	return w.Result(), nil
}

func TestNoNumberOfOtherAnswersMakesUpForALead(t *testing.T) {
	m := publishtest.New(t, catalogtest.New(t, 7, catalogtest.Providers(3), catalogtest.Items(9, 3, 2)))
	older, newer := m.Close(publishtest.Epoch{}), m.Close(publishtest.Epoch{})
	for name, now := range map[string]time.Time{
		"the newer verdict is late":  m.Genesis.Schedule.Cutoff(newer.Epoch + 5),
		"by our clock it is not due": m.Genesis.Schedule.Cutoff(older.Epoch).Add(time.Second),
	} {
		bubble.Test(t, func(t *testing.T) {
			mesh := &oneAhead{older: older, newer: newer}
			p := remote.New(m.Genesis, remote.Options{RosterHTTP: &http.Client{Transport: mesh}, Now: func() time.Time { return now }})
			servers := p.Servers()
			quick, holder := servers[5], servers[6]
			mesh.holder = holder.URL
			if found, err := p.Latest(t.Context(), &older.Header, quick, holder); err != nil || found.Head.Epoch != newer.Epoch {
				t.Errorf("%s: got %v, %v", name, found, err)
			}
			mesh.holder = ""
			began := time.Now()
			if _, err := p.Latest(t.Context(), &older.Header, quick, holder); !errors.Is(err, remote.ErrNothingNewer) || time.Since(began) > 0 {
				t.Errorf("%s, and the leads were false: %v after %v", name, err, time.Since(began))
			}
			time.Sleep(time.Minute) // for the searches' timers
		})
	}
}

// distant answers for a whole roster, each server after the same delay.
type distant struct {
	head  *verdict.Head
	delay time.Duration
}

func (d *distant) RoundTrip(r *http.Request) (*http.Response, error) {
	if !wait.For(r.Context(), d.delay) {
		return nil, r.Context().Err()
	}
	w := httptest.NewRecorder()
	_, _ = w.Write(d.head.Encode())
	return w.Result(), nil
}

func TestLatestAsksAllThatItMustHearTogether(t *testing.T) {
	m := publishtest.New(t, catalogtest.New(t, 31, catalogtest.Providers(3), catalogtest.Items(9, 3, 2)))
	head := m.Close(publishtest.Epoch{})
	now := func() time.Time { return m.Genesis.Schedule.Cutoff(head.Epoch).Add(time.Second) }
	bubble.Test(t, func(t *testing.T) {
		roster := &distant{head: head, delay: 450 * time.Millisecond}
		p := remote.New(m.Genesis, remote.Options{RosterHTTP: &http.Client{Transport: roster}, Now: now})
		began := time.Now()
		_, err := p.Latest(t.Context(), &head.Header)
		took := time.Since(began)
		time.Sleep(time.Minute) // for the search's timers
		if !errors.Is(err, remote.ErrNothingNewer) || took > roster.delay+remote.Small.Hedge/2 {
			t.Errorf("%v after %v", err, took)
		}
	})
}
