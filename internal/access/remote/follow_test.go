package remote_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// history is a mesh whose charter takes force anew in every epoch, so that each verdict is a handover.
type history struct {
	genesis *mesh.Genesis
	heads   []*verdict.Head // by epoch
}

func newHistory(auditors int, epochs mesh.Epoch) *history {
	g := meshtest.New(auditors).Genesis
	h := &history{g, []*verdict.Head{{Header: verdict.Origin(g).Header}}}
	for e := range epochs {
		h.heads = append(h.heads, publishtest.Certify(h.header(e+1, h.heads[e].Root()), g.Charter.Roster, g.Charter.Roster.Quorum()))
	}
	return h
}

func (h *history) header(e mesh.Epoch, prev mesh.Hash) verdict.Header {
	header := h.heads[0].Header
	header.Epoch, header.Prev = e, prev
	header.Terms.CharterSince, header.Next.CharterSince, header.After.CharterSince = e, e+1, e+1
	if e == 1 {
		header.Terms = h.heads[0].Next
	}
	return header
}

// A host is how one auditor answers.
type host struct {
	latest  mesh.Epoch
	delay   time.Duration
	forges  bool      // every head
	upAfter time.Time // it refuses until then
	asked   atomic.Int32
}

type network struct {
	*history
	hosts map[string]*host
}

func (n network) RoundTrip(r *http.Request) (*http.Response, error) {
	at := n.hosts[fmt.Sprint(r.URL.Scheme, "://", r.URL.Host)]
	if at.asked.Add(1); time.Now().Before(at.upAfter) {
		return nil, io.ErrClosedPipe
	}
	if !wait.For(r.Context(), at.delay) {
		return nil, r.Context().Err()
	}
	e, w := uint64(at.latest), httptest.NewRecorder()
	if !strings.HasSuffix(r.URL.Path, layout.Latest) {
		if _, err := fmt.Sscanf(r.URL.Path, "/v1/epochs/%d/head", &e); err != nil {
			return nil, err
		}
	}
	if at.forges {
		head := verdict.Head{Header: n.header(mesh.Epoch(e), mesh.Hash{}), Certificate: n.heads[1].Certificate}
		head.Certificate.Epoch, head.Certificate.Root = head.Epoch, head.Root()
		_, _ = w.Write(head.Encode())
	} else {
		_, _ = w.Write(n.heads[e].Encode())
	}
	return w.Result(), nil
}

// pool returns one that asks the hosts in their order, and by whose clock the given verdict is due.
// The last host stands for all further auditors.
func (h *history) pool(t *testing.T, due mesh.Epoch, hosts ...*host) *remote.Pool {
	return h.poolWith(t, nil, due, hosts...)
}

// poolWith is pool with servers that the user named, which come first.
func (h *history) poolWith(t *testing.T, named []string, due mesh.Epoch, hosts ...*host) *remote.Pool {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // for the searches' timers
	n := network{h, map[string]*host{}}
	p := remote.New(h.genesis, remote.Options{
		Servers: named, HTTP: &http.Client{Transport: n}, RosterHTTP: &http.Client{Transport: n},
		Now: func() time.Time { return h.genesis.Schedule.Cutoff(due).Add(time.Second) },
	})
	for i, s := range p.Servers() {
		n.hosts[s.URL] = hosts[min(i, len(hosts)-1)]
	}
	return p
}

const (
	far    = 300 * time.Millisecond
	slow   = 5 * time.Second
	silent = time.Hour
)

func TestSilentAuditorsCostTwoSecondsBesideAServerThatTheUserNamed(t *testing.T) {
	h := newHistory(7, 40)
	bubble.Test(t, func(t *testing.T) {
		p, began := h.poolWith(t, []string{"http://mirror.invalid"}, 40, &host{latest: 40}, &host{delay: silent}), time.Now()
		if found, err := p.Latest(t.Context(), &h.heads[39].Header); err != nil || found.Head.Epoch != 40 || time.Since(began) > 2*time.Second {
			t.Errorf("%v, after %v", err, time.Since(began))
		}
	})
}

// Until f+1 auditors have answered, a client cannot tell "the others are silent" from "the clock and the honest are slow".
// So the first case waits out a request's patience. With f+1 answers, silence must cost at most 2 s.
func TestStaleAndLyingServersCostOnlyTime(t *testing.T) {
	h := newHistory(7, 40)
	for name, c := range map[string]struct {
		trusted, due mesh.Epoch
		hosts        []*host
		within       time.Duration
	}{
		"a stale server, and a long walk":    {0, 40, []*host{{latest: 1}, {latest: 40, delay: far}}, 15 * time.Second},
		"two laggards":                       {1, 40, []*host{{latest: 1}, {latest: 1}, {latest: 40, delay: far}}, 15 * time.Second},
		"more laggards than may lie":         {1, 40, []*host{{latest: 1}, {latest: 1}, {latest: 1, delay: 2 * time.Second}, {latest: 40, delay: far}}, 15 * time.Second},
		"only one is up to date":             {1, 40, []*host{{latest: 1}, {latest: 40, delay: far}, {delay: silent}}, 15 * time.Second},
		"the holders are slow":               {38, 40, []*host{{latest: 38}, {latest: 40, delay: slow}}, 15 * time.Second},
		"the clock is slow":                  {0, 39, []*host{{latest: 39}, {latest: 39}, {latest: 40}}, 0},
		"the clock is far behind":            {0, 3, []*host{{latest: 2}, {latest: 40}}, 0},
		"the clock is slow, with a record":   {39, 39, []*host{{latest: 39}, {latest: 39}, {latest: 40}}, 0},
		"the others are silent":              {39, 40, []*host{{latest: 40}, {delay: silent}}, 11 * time.Second},
		"as many are silent as may lie":      {39, 40, []*host{{delay: silent}, {delay: silent}, {latest: 40}}, 2 * time.Second},
		"only f+1 answer":                    {39, 40, []*host{{latest: 40}, {latest: 40}, {latest: 40}, {delay: silent}}, 2 * time.Second},
		"the clock and the honest are slow":  {38, 39, []*host{{latest: 39}, {latest: 40, delay: slow}}, 15 * time.Second},
		"endless walks, in a stuck mesh":     {0, 9000, []*host{{latest: 9000, forges: true, delay: far}, {latest: 9000, forges: true, delay: far}, {latest: 40}}, 3 * time.Second},
		"an endless walk, and few answers":   {39, 41, []*host{{latest: 1 << 40, forges: true, delay: slow}, {latest: 40}, {delay: silent}}, 20 * time.Second},
		"an endless walk outlasts an outage": {0, 40, []*host{{latest: 1 << 40, forges: true, delay: slow}, {latest: 40, upAfter: time.Date(2000, 1, 1, 0, 1, 0, 0, time.UTC)}}, 90 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				began := time.Now()
				found, err := h.pool(t, c.due, c.hosts...).Latest(t.Context(), &h.heads[c.trusted].Header)
				if err != nil {
					t.Error(err)
				} else if found.Head.Epoch != 40 || len(found.Handovers) != int(39-c.trusted) || time.Since(began) > c.within {
					t.Errorf("verdict %d, by %d handovers, after %v", found.Head.Epoch, len(found.Handovers), time.Since(began))
				}
			})
		})
	}
}

func TestVerifiedHandoversAreNotFetchedAgain(t *testing.T) {
	h := newHistory(4, 40)
	bubble.Test(t, func(t *testing.T) {
		all := &host{latest: 40}
		p := h.pool(t, 40, all)
		for _, e := range []mesh.Epoch{30, 40} {
			if found, err := p.Head(t.Context(), p.Origin(), e); err != nil || len(found.Handovers) != int(e-1) || len(found.Charters) != int(e) {
				t.Fatalf("verdict %d: %v", e, err)
			}
		}
		if n := all.asked.Load(); n != 41 {
			t.Errorf("%d requests for 39 handovers and 2 heads", n)
		}
	})
}

// Signing so many would take long. So the walk is forged, and must reach its first certificate.
func TestAWalkIsAsLongAsTheMeshIsOldAndNoLonger(t *testing.T) {
	h := newHistory(4, 1)
	for latest, want := range map[mesh.Epoch]string{10_500: "verdict 1 is", 1 << 40: "more changes of charter than there was time for"} {
		bubble.Test(t, func(t *testing.T) {
			p := h.pool(t, 10_500, &host{latest: latest, forges: true}, &host{upAfter: time.Now().Add(silent)})
			if _, err := p.Latest(t.Context(), p.Origin()); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("from verdict %d: %v", latest, err)
			}
		})
	}
}

func TestAGlanceHearsSlowHoldersAndIsNotHeldBySilentOnes(t *testing.T) {
	h := newHistory(4, 2)
	bubble.Test(t, func(t *testing.T) {
		p := h.pool(t, 2, &host{latest: 1}, &host{latest: 1}, &host{delay: silent}, &host{latest: 2, delay: slow})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var leads []remote.Server
		for leads == nil && ctx.Err() == nil {
			began := time.Now()
			if leads = p.Glance(ctx, 1, p.Servers()); time.Since(began) > 2*time.Second {
				t.Errorf("a glance took %v", time.Since(began))
			}
		}
		if found, err := p.Survey(ctx, &h.heads[1].Header, mesh.MaxAuditors, leads...); errors.Join(err, ctx.Err()) != nil || found.Head.Epoch != 2 {
			t.Errorf("got %v, %v", found, err)
		}
	})
}
