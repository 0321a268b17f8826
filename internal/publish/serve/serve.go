// Package serve answers HTTP requests for published verdicts, their proofs and the catalog.
package serve

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/seen"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/system/crowd"
)

// MaxWait is the longest that a request for the next verdict is held. It is
// under the idle limit of common proxies. The server's write timeout must be longer.
const MaxWait = 25 * time.Second

const (
	immutable = "public, max-age=31536000, immutable"
	// briefly lets a shared cache answer a crowd, and delays news by a second at most.
	briefly = "public, max-age=0, s-maxage=1"
	binary  = "application/octet-stream"
)

const noVerdict = "no verdict has been published yet"

type folder struct{ *publish.Dir }

// Routes adds the read-only API to mux, with verdicts from dir and the catalog's files from store.
func Routes(mux *http.ServeMux, dir *publish.Dir, store *catalog.Store) {
	d := folder{dir}
	for pattern, handler := range map[string]http.HandlerFunc{
		layout.Genesis:                        d.serveGenesis,
		layout.Latest:                         func(w http.ResponseWriter, r *http.Request) { d.serveLatest(w, r, store) },
		seen.Path:                             seen.Serve,
		layout.Bulletin:                       d.serveBulletin,
		layout.Suspensions:                    d.serveSuspensions,
		layout.Route:                          d.serveRoute(store),
		layout.Expired:                        d.serveExpired,
		layout.Charters + "/{hash}":           d.serveCharter,
		layout.Epochs + "/{epoch}/{file}":     func(w http.ResponseWriter, r *http.Request) { d.serveEpoch(w, r, store) },
		layout.Changes + "/{seq}":             d.serveCatalog(store.ChangeFile),
		layout.Trees + "/{seq}":               d.serveCatalog(store.TreeFile),
		layout.Holdings + "/{seq}/{provider}": d.serveHoldings(store),
		layout.Statements + "/{provider}":     d.serveStatement,
		layout.Keys + "/{key}":                d.serveKey(store),
	} {
		mux.Handle("GET /"+pattern, public(handler))
		mux.Handle("OPTIONS /"+pattern, public(servePreflight))
	}
}

func servePreflight(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Access-Control-Allow-Methods", "GET, HEAD")
	w.Header().Set("Access-Control-Allow-Headers", "Range, If-None-Match")
	w.Header().Set("Access-Control-Max-Age", "86400")
	w.WriteHeader(http.StatusNoContent)
}

// public lets any web page read the answer. All of it is public, and checked
// by the reader.
func public(next http.HandlerFunc) http.HandlerFunc {
	origin, exposed, nosniff := []string{"*"}, []string{"Content-Range, ETag, " + layout.ProofHeader}, []string{"nosniff"}
	return func(w http.ResponseWriter, r *http.Request) {
		h := w.Header()
		h["Access-Control-Allow-Origin"], h["Access-Control-Expose-Headers"], h["X-Content-Type-Options"] = origin, exposed, nosniff
		next(w, r)
	}
}

// serveLatest answers with the newest head. With ?after=N it first waits, up
// to MaxWait, for one newer than epoch N. With ask=QUESTION it may add a proof.
func (d folder) serveLatest(w http.ResponseWriter, r *http.Request, store *catalog.Store) {
	latest, query := d.Announcement(), r.URL.Query()
	if query.Has("after") {
		after, err := strconv.ParseUint(query.Get("after"), 10, 64)
		if err != nil {
			refuse(w, http.StatusBadRequest, "after must be an epoch's number")
			return
		}
		latest = d.await(r, mesh.Epoch(after))
	}
	if latest.Head == nil {
		refuse(w, http.StatusNotFound, noVerdict)
		return
	}
	tag := `"` + latest.Head.Certificate.Root.String() + `"`
	w.Header().Set("ETag", tag)
	if strings.Contains(r.Header.Get("If-None-Match"), tag) { // it is a list, and proxies make tags weak
		w.Header().Set("Cache-Control", "no-cache")
		w.WriteHeader(http.StatusNotModified)
		return
	}
	if query.Has("ask") {
		d.attachProof(w.Header(), latest.Head.Epoch, query.Get("ask"), store)
	}
	send(w, "no-cache", latest.Encoded)
}

func (d folder) await(r *http.Request, after mesh.Epoch) *publish.Announcement {
	defer crowd.Waiting(r.Context())()
	timeout := time.After(MaxWait)
	for {
		latest := d.Announcement()
		if latest.Head != nil && latest.Head.Epoch > after {
			return latest
		}
		select {
		case <-latest.Superseded:
		case <-timeout:
			return latest
		case <-r.Context().Done():
			return latest
		}
	}
}

func (d folder) serveGenesis(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	serveFile(w, r, d.Path(layout.Genesis), "no-cache") // a mesh founded anew may reuse the address
}

func (d folder) serveExpired(w http.ResponseWriter, r *http.Request) {
	if !d.Has(layout.Expired) {
		send(w, "no-cache", nil) // nothing has expired yet
		return
	}
	serveFile(w, r, d.Path(layout.Expired), "no-cache")
}

func (d folder) serveCharter(w http.ResponseWriter, r *http.Request) {
	var hash mesh.Hash
	if err := hash.UnmarshalText([]byte(r.PathValue("hash"))); err != nil {
		refuse(w, http.StatusBadRequest, err.Error())
		return
	}
	serveFile(w, r, d.Path(layout.Charter(hash)), immutable)
}

func (d folder) serveEpoch(w http.ResponseWriter, r *http.Request, store *catalog.Store) {
	number, err := strconv.ParseUint(r.PathValue("epoch"), 10, 64)
	if err != nil {
		refuse(w, http.StatusBadRequest, "an epoch is a number")
		return
	}
	e, file := mesh.Epoch(number), r.PathValue("file")
	// Files without a head are left from a crash or from damage, and unchecked.
	if (file == "table" || file == "inputs") && !d.Has(layout.Head(e)) {
		refuseFor(w, fs.ErrNotExist)
		return
	}
	switch file {
	case "head":
		serveFile(w, r, d.Path(layout.Head(e)), immutable)
	case "table":
		d.serveTable(w, r, e)
	case "inputs":
		serveFile(w, r, d.Path(layout.Inputs(e)), immutable)
	case "proof":
		d.serveProof(w, r, e, store)
	default:
		refuse(w, http.StatusNotFound, "an epoch has a head, a table, inputs and proofs")
	}
}

func (d folder) serveTable(w http.ResponseWriter, r *http.Request, e mesh.Epoch) {
	table, err := d.OpenTable(e)
	if err != nil {
		refuseFor(w, err)
		return
	}
	defer table.Close()
	serveContent(w, r, table.Content(), immutable)
}

// cachingOf says how long to keep what belongs to a change. Until a verdict adopts that, a rival may take its number.
// Ask before reading it.
func (d folder) cachingOf(seq uint64) string {
	if latest := d.Latest(); latest != nil && seq <= latest.After.Catalog.Seq {
		return immutable
	}
	return "no-cache"
}

func (d folder) serveCatalog(locate func(seq uint64) (string, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		seq, err := strconv.ParseUint(r.PathValue("seq"), 10, 64)
		if err != nil {
			refuse(w, http.StatusBadRequest, "a change is a number")
			return
		}
		caching := d.cachingOf(seq)
		path, err := locate(seq)
		if err != nil {
			refuseFor(w, err)
			return
		}
		serveFile(w, r, path, caching)
	}
}

// serveFile answers with a file, or the ranges of it that were asked for.
func serveFile(w http.ResponseWriter, r *http.Request, path, caching string) {
	file, err := os.Open(path)
	if err != nil {
		refuseFor(w, err)
		return
	}
	defer file.Close()
	serveContent(w, r, file, caching)
}

func serveContent(w http.ResponseWriter, r *http.Request, file io.ReadSeeker, caching string) {
	if w.Header().Get("Content-Type") == "" {
		w.Header().Set("Content-Type", binary)
	}
	w.Header().Set("Cache-Control", caching)
	http.ServeContent(UncachedErrors{w}, r, "", time.Time{}, file)
}

// UncachedErrors marks errors as refuse does. Package http drops Cache-Control from those that it sends for a file.
type UncachedErrors struct{ http.ResponseWriter }

// WriteHeader implements http.ResponseWriter.
func (w UncachedErrors) WriteHeader(status int) {
	if status >= http.StatusBadRequest {
		w.Header().Set("Cache-Control", "no-store")
	}
	w.ResponseWriter.WriteHeader(status)
}

// ReadFrom lets a file be sent without copying.
func (w UncachedErrors) ReadFrom(r io.Reader) (int64, error) { return io.Copy(w.ResponseWriter, r) }

func send(w http.ResponseWriter, caching string, body []byte) {
	sendStatus(w, http.StatusOK, caching, body)
}

func sendStatus(w http.ResponseWriter, status int, caching string, body []byte) {
	h := w.Header()
	h["Content-Type"], h["Cache-Control"], h["Content-Length"] = []string{binary}, []string{caching}, []string{strconv.Itoa(len(body))}
	w.WriteHeader(status)
	_, _ = w.Write(body) // a client that has gone needs no more
}

// refuseFor answers for a file that could not be read, without showing its path.
func refuseFor(w http.ResponseWriter, err error) {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, catalog.ErrUnknown) || errors.Is(err, catalog.ErrPruned) {
		refuse(w, http.StatusNotFound, "not published here: too new, too old, or from before this server joined")
	} else {
		refuse(w, http.StatusInternalServerError, "this server's copy cannot be read")
	}
}

// refuse sends an error that no cache may keep: what is missing now may be
// published in a moment.
func refuse(w http.ResponseWriter, status int, why string) {
	w.Header().Set("Cache-Control", "no-store")
	http.Error(w, why, status)
}
