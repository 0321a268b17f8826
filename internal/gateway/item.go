package gateway

import (
	"context"
	"fmt"
	"io"
	"mime"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/client"
)

// serveItem answers a GET or HEAD of a file, with its conditions and ranges.
func (g *Gateway) serveItem(w *answer, r *http.Request, file client.Name) error {
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	size := int64(file.Size)
	w.Header().Set("ETag", etag(file.ID))
	w.Header().Set("Content-Type", contentType(file.Path))
	if !file.Modified.IsZero() { // ServeContent leaves out 1970, but S3 clients need a time
		w.Header().Set("Last-Modified", modified(file).Format(http.TimeFormat))
	}
	out := &contentWriter{answer: w}
	http.ServeContent(out, r, "", modified(file), g.newReader(ctx, file.ID, size, rangeEnds(r.Header.Get("Range"))))

	// ServeContent takes "bytes=-0" for a valid range.
	emptyRange := w.status == http.StatusPartialContent && w.Header().Get("Content-Length") == "0"
	switch {
	case w.status == http.StatusPreconditionFailed:
		return refuse(w.status, "PreconditionFailed", "a condition of the request does not hold")
	case w.status == http.StatusRequestedRangeNotSatisfiable || emptyRange:
		w.Header().Set("Content-Range", fmt.Sprint("bytes */", size))
		return refuse(http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "%q is not a range of this file, which has %d bytes", r.Header.Get("Range"), size)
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

// contentType returns a type in which a browser runs no script. HTML is served as plain text.
func contentType(name string) string {
	media, _, _ := strings.Cut(mime.TypeByExtension(path.Ext(name)), ";")
	switch kind, _, _ := strings.Cut(media, "/"); {
	case kind == "text" || strings.HasSuffix(media, "xml"):
		return "text/plain; charset=utf-8"
	case kind == "image" || kind == "audio" || kind == "video" || media == "application/json":
		return media
	}
	return "application/octet-stream"
}

// rangeEnds maps the first byte of each range in a Range header to the byte after its last.
// ServeContent does not tell a reader how far it will read. A wrong end costs only speed.
func rangeEnds(header string) map[int64]int64 {
	ends := map[int64]int64{}
	for one := range strings.SplitSeq(strings.TrimPrefix(header, "bytes="), ",") {
		from, to, _ := strings.Cut(one, "-")
		first, noFirst := strconv.ParseUint(strings.TrimSpace(from), 10, 62)
		last, noLast := strconv.ParseUint(strings.TrimSpace(to), 10, 62)
		if noFirst == nil && noLast == nil {
			ends[int64(first)] = max(ends[int64(first)], int64(last)+1)
		}
	}
	return ends
}
