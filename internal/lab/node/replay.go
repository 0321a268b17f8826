package node

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// replayedAge is the age of the oldest bulletin that a replayer serves. Clients do not yet take it to be stale.
const replayedAge = bulletin.MaxAge - 10*time.Second

// A replayer stands in front of an auditor's HTTP server, and gives clients an old bulletin.
type replayer struct {
	*node

	mu   sync.Mutex
	kept []*bulletin.Bulletin // oldest first
}

func (r *replayer) keep(b *bulletin.Bulletin) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := len(r.kept) - 1; last < 0 || b.Head.Time().Sub(r.kept[last].Head.Time()) > replayedAge/20 {
		r.kept = append(r.kept, b)
	}
}

// oldest returns the bulletin to serve, or nil.
func (r *replayer) oldest() *bulletin.Bulletin {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ; len(r.kept) > 0; r.kept = r.kept[1:] {
		if time.Since(r.kept[0].Head.Time()) < replayedAge {
			return r.kept[0]
		}
	}
	return nil
}

// listen is auditor.Seams.Listen. It moves the auditor's HTTP server to a private port, and proxies to it.
func (r *replayer) listen(ctx context.Context, addr string) (net.Listener, error) {
	if addr == r.Peer(r.id).Listen() {
		return peer.Listen(ctx, addr)
	}
	var config net.ListenConfig
	public, err := config.Listen(ctx, "tcp", addr)
	if err != nil || addr != r.HTTP(r.id).Listen() {
		return public, err
	}
	context.AfterFunc(ctx, func() { _ = public.Close() })
	private, err := config.Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: private.Addr().String()})
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	proxy.ModifyResponse = r.replaceInRoute
	server := &http.Server{Handler: r.before(proxy), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(public) }() // it ends with ctx
	return private, nil
}

func (r *replayer) before(honest http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		old, asked := r.oldest(), req.URL.Query().Get("providers")
		switch {
		case old == nil || r.doing(scenario.ReplayBulletins) == nil:
			honest.ServeHTTP(w, req)
		case strings.HasSuffix(req.URL.Path, layout.Bulletin):
			http.ServeContent(w, req, "", time.Time{}, bytes.NewReader(old.Encode()))
		case strings.HasSuffix(req.URL.Path, layout.Suspensions):
			proved, _ := old.Prove(providersIn(asked)) // without one, the client gets an empty answer
			_, _ = w.Write(proved)
		default:
			honest.ServeHTTP(w, req)
		}
	}
}

// replaceInRoute puts the old bulletin into an honest route.
func (r *replayer) replaceInRoute(answer *http.Response) error {
	old := r.oldest()
	if old == nil || r.doing(scenario.ReplayBulletins) == nil || answer.StatusCode != http.StatusOK || !strings.HasSuffix(answer.Request.URL.Path, layout.Route) {
		return nil
	}
	honest := answer.Body
	defer honest.Close()
	data, err := io.ReadAll(honest)
	if err != nil {
		return err
	}
	route, err := proof.DecodeRoute(data)
	route.Bulletin, route.Suspensions = old.Encode(), nil
	data = route.Append(nil)
	answer.Body = io.NopCloser(bytes.NewReader(data))
	answer.Header.Set("Content-Length", strconv.Itoa(len(data)))
	return err
}

func providersIn(list string) (providers []mesh.ProviderID) {
	for field := range strings.SplitSeq(list, ",") {
		if id, err := strconv.ParseUint(field, 10, 32); err == nil {
			providers = append(providers, mesh.ProviderID(id))
		}
	}
	return providers
}
