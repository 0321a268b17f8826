package reception

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/internal/access/knownrules"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/invitation"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/crowd"
	"github.com/auditmesh/auditmesh/internal/system/httpd"
)

const (
	maxConnections = 2 * maxQueued
	dialsAtOnce    = 256
	// pollSkew is how far the service's clock may be from the server's.
	pollSkew = 5 * time.Minute
)

// Config sets up a Server.
type Config struct {
	Genesis *mesh.Genesis
	// Charter returns the newest that a verdict has announced, which says whose polls and invitations are the archive's.
	Charter func() *mesh.Charter
	// Guarded dials daemons back. It must have the address guard.
	Guarded *http.Client
	// Proxies are the reverse proxies whose X-Forwarded-For is believed.
	Proxies []netip.Prefix
}

// A Server takes requests from the public, and keeps them until the archive's service has answered.
type Server struct {
	config    Config
	meshID    mesh.Hash
	routes    *http.ServeMux
	limiter   *limiter
	queue     *queue
	dials     *semaphore.Weighted
	services  sync.Map                  // a set of the addresses that a sound poll has come from
	directory atomic.Pointer[directory] // nil until the service has sent one
}

// A directory is a Directory that is ready for lookups.
type directory struct {
	*Directory
	seq       uint64
	digest    mesh.Hash
	taken     time.Time
	providers map[keys.SignKey]bool
}

var (
	errFlood     = &Rejection{http.StatusTooManyRequests, "too many calls come from your network; try again in a minute"}
	errBusy      = &Rejection{http.StatusServiceUnavailable, "it is busy; try again in a minute"}
	errNoService = &Rejection{http.StatusServiceUnavailable, "the archive's service has not connected yet"}
)

// NewServer returns a Server.
func NewServer(config Config) *Server {
	s := &Server{
		config: config, meshID: config.Genesis.ID(), routes: http.NewServeMux(), limiter: newLimiter(), queue: newQueue(),
		dials: semaphore.NewWeighted(dialsAtOnce),
	}
	genesis := json.RawMessage(config.Genesis.Encode())
	s.route("GET "+genesisPath, func(*http.Request, netip.Addr) (any, error) { return genesis, nil })
	s.route("GET "+infoPath, s.info)
	s.route("POST "+testPath, s.test)
	s.route("POST "+requestPath, s.request)
	s.route("POST "+pollPath, s.poll)
	s.routes.HandleFunc("GET "+content.HealthPath, knownrules.Answer)
	return s
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) { s.routes.ServeHTTP(w, r) }

// Serve answers on l until ctx ends.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	server := &http.Server{
		Handler: s, ConnState: crowd.ConnState, MaxHeaderBytes: maxRequestBytes,
		ReadHeaderTimeout: 5 * time.Second, IdleTimeout: 5 * time.Second, ReadTimeout: 3 * hold, WriteTimeout: 3 * hold,
	}
	return httpd.Serve(ctx, server, crowd.Listen(l, maxConnections), 0)
}

func (s *Server) route(pattern string, handle func(r *http.Request, from netip.Addr) (reply any, err error)) {
	s.routes.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		reply, err := any(nil), error(errFlood)
		if from := s.sender(r); s.isService(r, from) || s.limiter.of(mesh.Network(from)).Allow() {
			reply, err = handle(r, from)
		}
		w.Header().Set("Cache-Control", "no-store")
		switch rejection, rejected := errors.AsType[*Rejection](err); {
		case err == nil:
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(reply) // the caller repeats a call whose reply is lost
		case errors.Is(err, ErrQueued):
			w.WriteHeader(http.StatusAccepted)
		case rejected:
			http.Error(w, rejection.Reason, rejection.Status)
		default:
			http.Error(w, err.Error(), http.StatusBadRequest)
		}
	})
}

// sender returns the address that a call comes from.
func (s *Server) sender(r *http.Request) netip.Addr {
	peer, _ := netip.ParseAddrPort(r.RemoteAddr)
	from := peer.Addr().Unmap()
	for _, hop := range slices.Backward(strings.Split(strings.Join(r.Header.Values("X-Forwarded-For"), ","), ",")) {
		before, err := netip.ParseAddr(strings.TrimSpace(hop))
		if err != nil || !slices.ContainsFunc(s.config.Proxies, func(p netip.Prefix) bool { return p.Contains(from) }) {
			break
		}
		from = before.Unmap()
	}
	return from
}

func (s *Server) info(_ *http.Request, from netip.Addr) (any, error) {
	d := s.directory.Load()
	if d == nil {
		return nil, errNoService
	}
	return Info{from, d.Relays}, nil
}

func readSigned[M request.Message](body io.Reader, limit int64, meshID mesh.Hash) (signed request.Signed[M], message M, err error) {
	limited := &io.LimitedReader{R: body, N: limit}
	if err = json.NewDecoder(limited).Decode(&signed); err == nil {
		message, err = signed.Open(meshID)
	} else if limited.N == 0 {
		err = fmt.Errorf("the message is over the limit of %d bytes", limit)
	}
	return signed, message, err
}

// admit turns away a key that is neither a provider's nor invited. The service decides again, by the catalog itself.
func (s *Server) admit(key keys.SignKey, pass []byte) (newcomer bool, err error) {
	d := s.directory.Load()
	switch {
	case d == nil:
		return false, errNoService
	case d.providers[key]:
		return false, nil
	case pass == nil:
		return false, &Rejection{http.StatusForbidden, "no provider has this key, and joining needs an invitation"}
	}
	p, err := invitation.OpenPass(pass, key)
	switch {
	case err != nil:
		return false, err
	case d.Closed[p.Invitation] != "":
		return false, &Rejection{http.StatusForbidden, d.Closed[p.Invitation]}
	case !slices.ContainsFunc(s.config.Charter().KeysThat(mesh.MayEnroll), p.IssuedBy) && !slices.Contains(d.Invitations, p.Invitation): // an earlier key may have issued it
		return false, &Rejection{http.StatusForbidden, "the archive did not issue this invitation"}
	}
	return true, nil
}

// dialBack needs one way to work. Only the service knows which ways are new, and it needs all of those.
func (s *Server) dialBack(ctx context.Context, address string, key keys.SignKey) error {
	if err := cmp.Or(mesh.CheckURL(address), relayed.CheckOwner(address, key)); err != nil {
		return err
	}
	if !s.dials.TryAcquire(1) {
		return errBusy
	}
	defer s.dials.Release(1)
	ways := relayed.Ways(address)
	if failures := DialBack(ctx, s.config.Guarded, ways, key); len(failures) == len(ways) {
		return failures[0]
	}
	return nil
}

func (s *Server) test(r *http.Request, _ netip.Addr) (any, error) {
	signed, test, err := readSigned[request.Test](r.Body, maxRequestBytes, s.meshID)
	if err != nil {
		return nil, err
	}
	if _, err := s.admit(signed.Key, test.Pass); err != nil || test.URL == "" {
		return struct{}{}, err
	}
	return struct{}{}, s.dialBack(r.Context(), test.URL, signed.Key)
}

func (s *Server) request(r *http.Request, from netip.Addr) (any, error) {
	signed, asked, err := readSigned[request.Request](r.Body, maxRequestBytes, s.meshID)
	if err != nil {
		return nil, err
	}
	newcomer, err := s.admit(signed.Key, cmp.Or(asked.Join, new(request.Join)).Pass)
	if err == nil && asked.URL != nil {
		err = s.dialBack(r.Context(), *asked.URL, signed.Key)
	}
	if err != nil {
		return nil, err
	}
	e, err := s.queue.add(&entry{Received: Received{signed, from}, id: signed.ID(s.meshID), number: asked.Number, network: mesh.Network(from)}, newcomer)
	if err != nil {
		return nil, err
	}
	select {
	case <-e.answered:
		return e.answer, nil
	case <-r.Context().Done():
	case <-time.After(hold):
	}
	return nil, ErrQueued
}

// isService reports whether a call is a poll from where the service has polled before. A flood must not hold up
// those. Only they may be large, since a poll is read before its signature is checked.
func (s *Server) isService(r *http.Request, from netip.Addr) bool {
	_, known := s.services.Load(from)
	return known && r.URL.Path == pollPath
}

func (s *Server) poll(r *http.Request, from netip.Addr) (any, error) {
	limit := int64(maxRequestBytes)
	if s.isService(r, from) {
		limit = maxPollBytes
	}
	signed, poll, err := readSigned[Poll](r.Body, limit, s.meshID)
	switch {
	case err != nil:
		return nil, err
	case !s.config.Charter().Allows(signed.Key, mesh.MayEnroll):
		return nil, &Rejection{http.StatusForbidden, "no verdict has named this key as the archive's yet"}
	case time.Since(poll.Time).Abs() > pollSkew:
		return nil, &Rejection{http.StatusForbidden, "the clocks of the service and the reception are over five minutes apart"}
	}
	s.services.Store(from, true)
	if !s.takeDirectory(poll) { // before the answers, so that a newcomer is known once it hears that it has joined
		return Mail{WantsDirectory: true}, nil
	}
	answers := map[mesh.Hash]request.Signed[request.Answer]{}
	for _, signed := range poll.Answers {
		if answer, err := signed.Open(s.meshID); err == nil {
			answers[answer.Request] = signed
		}
	}
	s.queue.answer(answers)
	return Mail{Requests: s.queue.batch()}, nil
}

// takeDirectory reports whether the server now has a poll's directory, or a newer one that another
// service has just sent. A newer one does not stand for good, since its changes may have been set aside.
func (s *Server) takeDirectory(poll Poll) bool {
	if d := s.directory.Load(); d != nil && (d.digest == poll.Digest || d.seq > poll.Seq && time.Since(d.taken) < forgetAfter) {
		return true
	} else if poll.Directory == nil {
		return false
	}
	d := &directory{poll.Directory, poll.Seq, poll.Digest, time.Now(), map[keys.SignKey]bool{}}
	for _, key := range d.Providers {
		d.providers[key] = true
	}
	s.directory.Store(d)
	return true
}
