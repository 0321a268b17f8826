package remote_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// slowList is a mesh in which one server has a newer bulletin than the others. It gives the head at once, and the list after a delay.
type slowList struct {
	server     string
	delay      time.Duration
	old, newer bulletin.Bulletin
}

func (m *slowList) RoundTrip(r *http.Request) (*http.Response, error) {
	b, delay := m.old, time.Millisecond // so the newer head is heard before three old ones end the round
	if fmt.Sprint(r.URL.Scheme, "://", r.URL.Host) == m.server {
		if b, delay = m.newer, 0; r.Header.Get("Range") == "" {
			delay = m.delay
		}
	}
	if !wait.For(r.Context(), delay) {
		return nil, r.Context().Err()
	}
	w := httptest.NewRecorder()
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(b.Encode()))
	return w.Result(), nil
}

func TestAnOldBulletinWaitsForACertifiedNewOneButNotForLong(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name          string
		signers       int
		delay, within time.Duration
		wantNewer     bool
	}{
		{"a slow list", 3, 1800 * ms, 1801 * ms, true},
		{"a list that is held back", 3, time.Hour, 2201 * ms, false},
		{"a forged head", 2, time.Hour, ms, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute) // for the requests' timers
				h := steadyHistory(4, 0)
				origin, roster := h.heads[0], h.genesis.Charter.Roster
				sign := func(age time.Duration, signers, listed int) (b bulletin.Bulletin) {
					entries := make([]bulletin.Entry, listed)
					for i := range entries {
						entries[i] = bulletin.Entry{Provider: mesh.ProviderID(3 * i), Reason: bulletin.Down}
					}
					b.List = bulletin.NewList(entries)
					serial := bulletin.Serial{Millis: uint64(time.Now().Add(-age).UnixMilli())}
					b.Head = publishtest.CertifyBulletin(origin.Mesh, bulletin.Header{Serial: serial, Charter: origin.Next.Charter, List: b.List.Commitment()}, roster, signers)
					return b
				}
				m := &slowList{server: roster[0].URL, delay: c.delay, old: sign(time.Minute, 3, 0), newer: sign(0, c.signers, 12_000)}
				reader, asked := remote.NewBulletins(remote.New(h.genesis, remote.Options{RosterHTTP: &http.Client{Transport: m}})), time.Now()
				got, err := reader.Whole(t.Context(), &origin.Header, bulletin.Serial{})
				if err != nil {
					t.Fatal(err)
				}
				if isNewer, took := got.Head.Serial == m.newer.Head.Serial, time.Since(asked); isNewer != c.wantNewer || took > c.within {
					t.Errorf("after %v the reader has the newer bulletin: %v", took, isNewer)
				}
			})
		})
	}
}
