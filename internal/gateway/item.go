package gateway

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"mime"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/client"
)

// serveItem answers a GET or HEAD of an item, with its conditions and ranges.
// Conditions on dates go by changed, unless that is zero.
func (g *Gateway) serveItem(w *answer, r *http.Request, file client.Name, changed time.Time) error {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	size := int64(file.Size)
	w.Header().Set("ETag", etag(file.ID))
	w.Header().Set("Content-Type", inertType(cmp.Or(w.Header().Get("Content-Type"), mime.TypeByExtension(path.Ext(file.Path)))))
	out, ranges := &contentWriter{answer: w}, parseRanges(r.Header.Get("Range"))
	http.ServeContent(out, withRanges(r, ranges), "", changed, g.newReader(ctx, file.ID, size, rangeEnds(ranges)))

	switch w.status {
	case http.StatusPreconditionFailed:
		return refuse(w.status, "PreconditionFailed", "a condition of the request does not hold")
	case http.StatusRequestedRangeNotSatisfiable:
		w.Header().Set("Content-Range", fmt.Sprint("bytes */", size))
		return refuse(w.status, "InvalidRange", "%q is not a range of this file, which has %d bytes", r.Header.Get("Range"), size)
	}
	return out.err
}

// A contentWriter adapts an answer to http.ServeContent, which ignores a failure to
// send the body, and writes its own errors as text.
type contentWriter struct {
	*answer
	err error
}

func (w *contentWriter) Write(p []byte) (int, error) {
	if w.status >= http.StatusBadRequest {
		return len(p), nil
	}
	return w.answer.Write(p)
}

func (w *contentWriter) ReadFrom(body io.Reader) (int64, error) {
	if w.Header().Get("Content-Length") != "0" {
		w.err = w.copyFrom(body)
	}
	return w.sent, w.err
}

// etag has the form of S3's tag for a multipart upload, which clients know is not an MD5.
func etag(id client.ItemID) string { return `"` + id.String() + `-1"` }

// modified returns a file's time, within the years that HTTP and S3 can express.
func modified(file client.Name) time.Time {
	last := time.Date(9999, 12, 31, 0, 0, 0, 0, time.UTC)
	return time.Unix(min(max(file.Modified.Unix(), time.Time{}.Unix()), last.Unix()), 0).UTC()
}

// inertType returns the nearest type in which a browser runs no script. HTML is served as plain text.
func inertType(wanted string) string {
	media, _, _ := mime.ParseMediaType(wanted) // a malformed type is empty
	switch kind, _, _ := strings.Cut(media, "/"); {
	case kind == "text" || strings.HasSuffix(media, "xml"):
		return "text/plain; charset=utf-8"
	case kind == "image" || kind == "audio" || kind == "video" || media == "application/json":
		return media
	}
	return "application/octet-stream"
}
