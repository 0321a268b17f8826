package gateway

import (
	"cmp"
	"context"
	"errors"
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
	size, ranges := int64(file.Size), parseRanges(r.Header.Get("Range"))
	body := g.newReader(ctx, file.ID, size, rangeEnds(ranges))
	// A name can outlast its item, as when a withdrawal is cut short. No cache may then serve it, here or at a proxy.
	if size > 0 {
		if _, err := body.open(); errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	w.Header().Set("ETag", etag(file.ID))
	w.Header().Set("Content-Type", inertType(cmp.Or(w.Header().Get("Content-Type"), mime.TypeByExtension(path.Ext(file.Path)))))
	out := &contentWriter{answer: w}
	http.ServeContent(out, forServeContent(r, ranges), "", changed, body)

	// ServeContent ignores every range of an empty file. Amazon's SDK for Go then asks for the next one, without end.
	ifRange := r.Header.Get("If-Range")
	if size == 0 && w.status == http.StatusOK && skipStart(ranges) && (ifRange == "" || ifRange == etag(file.ID)) {
		w.status = http.StatusRequestedRangeNotSatisfiable
	}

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

// earliestDate is the first date that is sent for a file. No object in S3 is dated before 1970, and s3fs reads
// such a one as zeros. ServeContent takes the very start of 1970 for no date.
var earliestDate = time.Unix(1, 0).UTC()

// lastModified returns the date of a file in headers and S3 listings. That is its own time, unless that is too early or
// has not come yet. s5cmd takes an object that is dated after its listing began for absent, and deletes its copy.
func lastModified(file client.Name) time.Time {
	own := modified(file)
	if own.Before(earliestDate) || own.After(time.Now()) {
		return earliestDate
	}
	return own
}

// fileCaching lets caches keep a published file for a minute, which bounds how long they serve a withdrawn one.
// With its cache on, nginx strips a request's Range, and cuts the range itself only from an answer that it may keep.
// Otherwise it sends the whole file, which aws and rclone take for their range.
const fileCaching = "max-age=60"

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
