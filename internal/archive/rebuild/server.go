package rebuild

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/pace"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
	"github.com/auditmesh/auditmesh/internal/system/httpd"
)

// A Server is a worker on another machine than the archive's. It has no secret, and obeys only calls that some public keys have signed.
type Server struct {
	*http.ServeMux
	local   local
	uploads *http.Client
	obeys   []keys.SignKey
	log     *slog.Logger
	spools  sync.Map // by ticket
}

// NewServer returns a worker that reaches providers with fetcher, and keeps its temporary files in dir.
func NewServer(fetcher *fetch.Fetcher, dir string, obeys []keys.SignKey, log *slog.Logger) *Server {
	s := &Server{
		ServeMux: http.NewServeMux(), obeys: obeys, log: log,
		local:   local{shards.NewReader(fetcher.Keeping(fetch.NewPool(DefaultParallel*shards.KeptConnections, shards.Patience))), dir},
		uploads: fetcher.Pacing(new(pace.Uploads).Pace).HTTPClient(),
	}
	s.HandleFunc("POST "+buildPath, s.build)
	s.HandleFunc("POST "+sendPath, s.send)
	s.HandleFunc("GET /healthz", httpd.Health)
	return s
}

// accept reads a signed call into message, or refuses it.
func (s *Server) accept(w http.ResponseWriter, r *http.Request, message any) bool {
	sent, signed, _ := strings.Cut(r.Header.Get(signatureHeader), ".")
	at, errTime := strconv.ParseInt(sent, 10, 64)
	var signature keys.Signature
	if errors.Join(errTime, wire.Unhex("a signature", signature[:], []byte(signed))) != nil || time.Since(time.Unix(at, 0)).Abs() > callLife {
		http.Error(w, "the call is not signed, or the clocks differ by over an hour", http.StatusUnauthorized)
		return false
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxMessage))
	digest := callDigest(at, r.URL.Path, body)
	if err == nil && !slices.ContainsFunc(s.obeys, func(key keys.SignKey) bool { return key.Verify(digest, signature) }) {
		http.Error(w, "the call is not signed by a key that this worker was given with --key", http.StatusForbidden)
		return false
	}
	if err == nil {
		err = json.Unmarshal(body, message)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
	return err == nil
}

// report runs some work, and tells the caller of its progress and its end.
func report(w http.ResponseWriter, work func(progress func(n int)) event) {
	var progress atomic.Int64
	ended, tick := make(chan event), time.NewTicker(beat)
	defer tick.Stop()
	go func() { ended <- work(func(n int) { progress.Add(int64(n)) }) }()
	for e := (event{}); !e.Done; {
		select {
		case e = <-ended:
		case <-tick.C:
		}
		e.Progress = int(progress.Swap(0))
		_ = json.NewEncoder(w).Encode(e) // if the caller has gone, the request's context ends the work
		_ = http.NewResponseController(w).Flush()
	}
}

func (s *Server) build(w http.ResponseWriter, r *http.Request) {
	var o order
	if !s.accept(w, r, &o) {
		return
	}
	if code := o.Stripe.Code; code.Check() != nil || len(o.Stripe.Shards) != code.N || o.Stripe.Length > code.Capacity() || len(o.Wanted) > code.N {
		http.Error(w, "the order is malformed", http.StatusBadRequest)
		return
	}
	name := rand.Text()
	report(w, func(progress func(int)) event {
		filled, failures, err := s.local.fill(r.Context(), o, func() { progress(1) })
		e := ending(err)
		if e.Failures = failures; err != nil {
			s.log.Warn("cannot rebuild", "stripe", o.Stripe.ID(), "error", err)
			return e
		}
		s.log.Info("rebuilt", "stripe", o.Stripe.ID(), "shards", len(o.Wanted))
		s.spools.Store(name, filled)
		e.Ticket = name
		return e
	})
	if filled, kept := s.spools.Load(name); kept {
		<-r.Context().Done()
		s.spools.Delete(name)
		filled.(*spool).Close()
	}
}

func (s *Server) send(w http.ResponseWriter, r *http.Request) {
	var d delivery
	if !s.accept(w, r, &d) {
		return
	}
	kept, _ := s.spools.Load(d.Ticket)
	filled, _ := kept.(*spool)
	if filled == nil || !slices.Contains(filled.Wanted, d.Shard) {
		http.Error(w, fmt.Sprintf("this worker does not have shard %d of that order", d.Shard), http.StatusNotFound)
		return
	}
	report(w, func(progress func(int)) event {
		data := io.TeeReader(filled.open(d.Shard), transfer.OnWrite(progress))
		err := upload.Put(r.Context(), s.uploads, d.URL, d.Permit, filled.Stripe.Shards[d.Shard], filled.Stripe.ShardSize(), data)
		if errors.Is(err, fetch.ErrForbidden) { // by this machine's guard, which may differ from the archive's
			err = fmt.Errorf("%w: %w", place.ErrCarrier, err)
		}
		return ending(err)
	})
}
