package gateway

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/system/httpd"
)

const (
	itemsRoute = "/items/"
	filesRoute = "/files/"
)

// HTTP returns the handler for /items/ID, /files/PATH and /files/FOLDER/.
func (g *Gateway) HTTP() http.Handler {
	return g.handler(protocol{"http", g.servePlain, func(w *answer, e *refusal) { http.Error(w, e.message, e.status) }})
}

func (g *Gateway) servePlain(w *answer, r *http.Request, query url.Values) error {
	if r.Method == http.MethodHead { // only GET has ranges (RFC 9110, 14.2), though S3 takes them in both
		r = r.Clone(r.Context())
		r.Header.Del("Range")
	}
	if id, ok := strings.CutPrefix(r.URL.Path, itemsRoute); ok {
		return g.serveID(w, r, id)
	}
	w.Header().Set("Cache-Control", "no-cache")
	if path, ok := strings.CutPrefix(r.URL.Path, filesRoute); ok {
		return g.servePath(w, r, path, query)
	}
	switch r.URL.Path {
	case "/", "/files":
		http.Redirect(w, r, filesRoute, http.StatusFound)
	case "/healthz":
		httpd.Health(w, r)
	case "/readyz":
		httpd.Readiness(g.ready)(w, r)
	default:
		return refuse(http.StatusNotFound, "", "this port serves %sID and %sPATH; S3 has a port of its own", itemsRoute, filesRoute)
	}
	return nil
}

func (g *Gateway) serveID(w *answer, r *http.Request, text string) error {
	id, err := client.ParseItemID(text)
	if err != nil {
		return badRequest("%v", err)
	}
	size, err := g.source.Size(r.Context(), id)
	if errors.Is(err, client.ErrNotFound) {
		return refuse(http.StatusNotFound, "", "%v", err)
	} else if err != nil {
		return err
	}
	w.Header().Set("Cache-Control", "max-age=86400, immutable")
	return g.serveItem(w, r, client.Name{ID: id, Size: uint64(size)}, time.Time{})
}

func (g *Gateway) servePath(w *answer, r *http.Request, path string, query url.Values) error {
	parts := strings.Split(path, "/")
	folders, name := parts[:len(parts)-1], parts[len(parts)-1]
	if slices.Contains(folders, "") || slices.Contains(parts, ".") || slices.Contains(parts, "..") {
		return badRequest(`no part of a path may be empty, "." or ".."`)
	}
	if name == "" {
		return g.serveFolder(w, r, path, query)
	}
	// A path may turn from a folder into a file between the two questions, so both must be asked under one verdict.
	for asked := client.Epoch(0); ; {
		err := g.serveFileOrFolder(w, r, path)
		if e, refused := errors.AsType[*refusal](err); !refused || e.status != http.StatusNotFound && e.status != http.StatusGone {
			return err
		}
		now, doubt := g.source.Current(r.Context())
		if doubt != nil || now.Epoch == asked {
			return cmp.Or(doubt, err)
		}
		asked = now.Epoch
	}
}

// serveFileOrFolder serves the file at a path, or redirects to the folder.
func (g *Gateway) serveFileOrFolder(w *answer, r *http.Request, path string) error {
	file, err := g.source.Lookup(r.Context(), path)
	if err == nil {
		return g.serveFile(w, r, *file)
	} else if !errors.Is(err, client.ErrNotFound) {
		return err
	}
	status := http.StatusNotFound
	if errors.Is(err, client.ErrWithdrawn) {
		status = http.StatusGone
	}
	if err := g.requireFolder(r, path+"/", refuse(status, "", "%v", err)); err != nil {
		return err
	}
	folder := url.URL{Path: r.URL.Path + "/", RawQuery: r.URL.RawQuery}
	http.Redirect(w, r, folder.String(), http.StatusFound)
	return nil
}

func (g *Gateway) serveFile(w *answer, r *http.Request, file client.Name) error {
	date := lastModified(file)
	// 'wget --mirror' saves a folder's listing under this name, and would keep that in place of a file with an earlier date.
	if strings.HasSuffix(file.Path, "/index.html") {
		date = time.Time{}
	}
	w.Header().Set("Cache-Control", fileCaching)
	return g.serveItem(w, r, file, date)
}

// requireFolder returns absent if it is proved that no path is under a folder.
func (g *Gateway) requireFolder(r *http.Request, folder string, absent *refusal) error {
	page, err := g.source.List(r.Context(), client.ListOptions{Prefix: folder, Recursive: true, Limit: 1})
	if err == nil && len(page.Names) == 0 {
		return absent
	}
	return err
}

var pathEscapes = strings.NewReplacer("+", "%20", "%2F", "/")

// escape percent-encodes all of a path but its slashes, letters, digits and "-._~".
func escape(path string) string { return pathEscapes.Replace(url.QueryEscape(path)) }
