package reception

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/invitation"
	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// inMemory hands calls straight to a handler, as if they came from an address.
type inMemory struct {
	http.Handler
	from string
}

func (m inMemory) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	r = r.Clone(r.Context())
	r.RemoteAddr = m.from + ":40000"
	m.ServeHTTP(w, r)
	return w.Result(), nil
}

var (
	genesis             = meshtest.New(4).Genesis
	archive, ann, other = meshtest.Key("archive"), meshtest.Key("ann"), meshtest.Key("other")
)

// A rig is a server that knows ann, whose daemon answers at every URL.
type rig struct {
	*Server
	t *testing.T
}

func newRig(t *testing.T, d Directory) rig {
	r := rig{NewServer(Config{Genesis: genesis, Charter: func() *mesh.Charter { return &mesh.Charter{Archive: archive.Public().Sign} }, Guarded: &http.Client{Transport: inMemory{Handler: ProveKey(ann)}}}), t}
	d.Providers = append(d.Providers, ann.Public().Sign)
	r.takeDirectory(Poll{Directory: &d})
	return r
}

func (r rig) from(address string) Client {
	return Client{"http://reception", &http.Client{Transport: inMemory{r.Server, address}}}
}

func sign[M request.Message](key *keys.Secret, message M) request.Signed[M] {
	return must(request.Sign(key, genesis.ID(), message))
}

func (r rig) wantRejected(reason string, signed request.Signed[request.Request]) {
	r.t.Helper()
	_, err := r.from("203.0.113.7").Send(r.t.Context(), signed)
	if _, rejected := errors.AsType[*Rejection](err); !rejected || !strings.Contains(err.Error(), reason) {
		r.t.Errorf("got %v, want a rejection with %q", err, reason)
	}
}

func TestARequestWaitsUntilTheArchiveAnswersIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, ctx := newRig(t, Directory{}), t.Context()
		home, service, asked := r.from("203.0.113.7"), r.from("192.0.2.1"), sign(ann, request.Request{Number: 5})
		if _, err := home.Send(ctx, asked); !errors.Is(err, ErrQueued) {
			t.Fatal(err)
		}
		r.wantRejected("a newer request", sign(ann, request.Request{Number: 4}))
		for _, forged := range []request.Signed[Poll]{sign(other, Poll{Time: time.Now()}), sign(archive, Poll{Time: time.Now().Add(-time.Hour)})} {
			if mail, err := service.Poll(ctx, forged); err == nil {
				t.Fatalf("a forged or replayed poll got %+v", mail)
			}
		}
		for range 2 { // the first reply may be lost
			if mail := must(service.Poll(ctx, sign(archive, Poll{Time: time.Now()}))); len(mail.Requests) != 1 || mail.Requests[0].From.String() != "203.0.113.7" {
				t.Fatalf("the service got %+v", mail)
			}
		}
		answer := sign(archive, request.Answer{Request: asked.ID(genesis.ID()), Outcome: request.Done})
		time.AfterFunc(time.Second, func() {
			must(service.Poll(ctx, sign(archive, Poll{Time: time.Now(), Answers: []request.Signed[request.Answer]{answer}})))
		})
		if got, err := home.Send(ctx, asked); err != nil || got.Signature != answer.Signature {
			t.Errorf("the provider got %+v, %v", got, err)
		}
		if mail := must(service.Poll(ctx, sign(archive, Poll{Time: time.Now()}))); len(mail.Requests) != 0 {
			t.Error("the request still waits")
		}
	})
}

func TestStrangersAreTurnedAwayWithoutTheService(t *testing.T) {
	issue := func(by *keys.Secret) *invitation.Invitation {
		return invitation.Issue(by, genesis.ID(), "", time.Now())
	}
	joining := func(inv *invitation.Invitation) request.Signed[request.Request] {
		return sign(other, request.Request{Change: request.Change{Join: &request.Join{Pass: inv.Pass(other.Public().Sign)}, URL: new("http://ann.example.org")}})
	}
	revoked := issue(archive)
	r := newRig(t, Directory{Closed: map[keys.SignKey]string{revoked.Key(): "it is revoked"}})
	r.wantRejected("needs an invitation", sign(other, request.Request{}))
	r.wantRejected("did not issue", joining(issue(other)))
	r.wantRejected("revoked", joining(revoked))
	r.wantRejected("does not have this provider's key", joining(issue(archive)))
	r.wantRejected("another mesh", must(request.Sign(ann, mesh.Hash{1}, request.Request{})))
	r.wantRejected("signature is wrong", request.Signed[request.Request](sign(ann, request.Test{})))
}

func TestAPrivateAddressIsNeverDialed(t *testing.T) {
	r := newRig(t, Directory{})
	r.config.Guarded = fetch.New(fetch.Config{
		Resolve: func(_ context.Context, host string) ([]netip.Addr, error) {
			return []netip.Addr{netip.MustParseAddr("10.0.0.5")}, nil
		},
		Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			t.Errorf("it dialed %s", address)
			return nil, errors.New("a fake dialer")
		},
	}).HTTPClient()
	for _, url := range []string{"http://192.168.1.10:7500", "http://127.0.0.1:7500", "http://inside.example.org"} {
		r.wantRejected("private", sign(ann, request.Request{Change: request.Change{URL: &url}}))
	}
}

func TestAFloodIsRefusedAtOnceAndSparesOtherNetworks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, served, began := newRig(t, Directory{}), 0, time.Now()
		for i := range 1000 {
			if _, err := r.from(fmt.Sprint("203.0.113.", i%256)).Info(t.Context()); err == nil {
				served++
			}
		}
		_, err := r.from("198.51.100.1").Info(t.Context())
		if err != nil { // one network in 16,384 shares the flood's limit
			_, err = r.from("192.0.2.1").Info(t.Context())
		}
		if served != callsAtOnce || err != nil || time.Since(began) > 0 {
			t.Errorf("%d calls were served in %v, and others got %v", served, time.Since(began), err)
		}
	})
}

func TestNewcomersCannotFillTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, next := newQueue(), 0
		add := func(newcomer bool) bool {
			next++
			e := &entry{network: mesh.Network(netip.AddrFrom4([4]byte{203, byte(next), 0, 1}))}
			e.Request.Key = keys.SignKey{byte(next), byte(next >> 8)}
			_, err := q.add(e, newcomer)
			return err == nil
		}
		for add(true) {
		}
		if !add(false) {
			t.Error("a member found no room")
		}
		if time.Sleep(2 * forgetAfter); !add(true) {
			t.Error("requests that nobody repeats keep their places")
		}
	})
}

func TestOnlyAListedProxyCanNameTheSender(t *testing.T) {
	s := &Server{config: Config{Proxies: fetch.Loopback}}
	for peer, want := range map[string]string{"127.0.0.1:1": "203.0.113.7", "192.0.2.1:1": "192.0.2.1"} {
		r := &http.Request{RemoteAddr: peer, Header: http.Header{"X-Forwarded-For": {"198.51.100.1, 203.0.113.7"}}}
		if got := s.sender(r).String(); got != want {
			t.Errorf("a call from %s counts as from %s", peer, got)
		}
	}
}

func TestTheRefusalOfALongMessageNamesTheLimit(t *testing.T) {
	long := strings.NewReader(`{"body":"` + strings.Repeat("a", maxRequestBytes) + `"}`)
	if _, _, err := readSigned[request.Test](long, maxRequestBytes, mesh.Hash{}); err == nil || !strings.Contains(err.Error(), "limit of 8192 bytes") {
		t.Errorf("it gave %v", err)
	}
}
