package remote_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A poster answers after delay, with a bulletin that was lag old when it was asked.
type poster struct{ delay, lag time.Duration }

// posting is a mesh that has a new bulletin at every moment.
type posting struct {
	history
	posters map[string]poster // by URL
	pool    *remote.Pool
	reader  *remote.Bulletins
}

func newPosting(posters ...poster) *posting {
	m := &posting{history: steadyHistory(len(posters), 0), posters: map[string]poster{}}
	for seat, a := range m.genesis.Charter.Roster {
		m.posters[a.URL] = posters[seat]
	}
	m.pool = remote.New(m.genesis, remote.Options{RosterHTTP: &http.Client{Transport: m}})
	m.reader = remote.NewBulletins(m.pool)
	return m
}

func (m *posting) RoundTrip(r *http.Request) (*http.Response, error) {
	p, origin, roster := m.posters[fmt.Sprint(r.URL.Scheme, "://", r.URL.Host)], m.heads[0], m.genesis.Charter.Roster
	b := bulletin.Bulletin{List: bulletin.NewList(nil)}
	serial := bulletin.Serial{Millis: uint64(time.Now().Add(-p.lag).UnixMilli())}
	b.Head = publishtest.CertifyBulletin(origin.Mesh, bulletin.Header{Serial: serial, Charter: origin.Next.Charter, List: b.List.Commitment()}, roster, roster.Quorum())
	if !wait.For(r.Context(), p.delay) {
		return nil, r.Context().Err()
	}
	w := httptest.NewRecorder()
	_, _ = w.Write(b.Encode())
	return w.Result(), nil
}

// moved returns the roster at other addresses, where p answers.
func (m *posting) moved(p poster) mesh.Roster {
	roster := slices.Clone(m.genesis.Charter.Roster)
	for seat := range roster {
		roster[seat].URL = fmt.Sprint("http://moved", seat, ".example.org")
		m.posters[roster[seat].URL] = p
	}
	return roster
}

// wantNewest fails unless the reader gives the present bulletin within a time.
func (m *posting) wantNewest(t *testing.T, within time.Duration) {
	t.Helper()
	asked := time.Now()
	b, err := m.reader.Whole(t.Context(), &m.heads[0].Header, bulletin.Serial{})
	if err != nil {
		t.Error(err)
	} else if age, took := asked.Sub(b.Head.Time()), time.Since(asked); age > 0 || took > within {
		t.Errorf("the bulletin was %v old, and took %v", age, took)
	}
}

func TestAnIdleReaderWaitsForTheNewestBulletinAndNoLonger(t *testing.T) {
	const ms = time.Millisecond
	near, far, hung, replays := poster{delay: 20 * ms}, poster{delay: 2 * time.Second}, poster{delay: time.Hour}, poster{lag: time.Minute}
	for _, c := range []struct {
		name    string
		posters []poster
		within  time.Duration
	}{
		{"a slow line", []poster{far, far, far, far}, far.delay},
		{"one hangs", []poster{near, near, near, hung}, near.delay},
		{"two of seven hang", []poster{near, near, near, near, near, hung, hung}, 770 * ms},
		{"one replays, one is cut off and one hangs", []poster{replays, replays, {delay: 700 * ms}, hung}, 750 * ms},
	} {
		t.Run(c.name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				m := newPosting(c.posters...)
				for range 3 {
					m.wantNewest(t, c.within)
					time.Sleep(2 * time.Minute)
				}
			})
		})
	}
}

func TestAReaderThatNobodyAnswersKeepsItsBulletin(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // for the requests' timers
		m := newPosting(make([]poster, 4)...)
		hung := m.moved(poster{delay: time.Hour})
		m.wantNewest(t, 0)
		time.Sleep(time.Minute)
		m.pool.SetRoster(hung)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if _, err := m.reader.Whole(ctx, &m.heads[0].Header, bulletin.Serial{}); err != nil {
			t.Error(err)
		}
	})
}

func TestAReaderAsksANewRosterAtOnce(t *testing.T) {
	for name, founder := range map[string]poster{"the founders are gone": {delay: time.Hour}, "they serve their last bulletin": {lag: time.Hour}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute) // for the requests' timers
				m := newPosting(founder, founder, founder, founder)
				successors := m.moved(poster{})
				m.reader.Prefetch()
				time.Sleep(100 * time.Millisecond)
				m.pool.SetRoster(successors)
				m.wantNewest(t, 0)
			})
		})
	}
}
