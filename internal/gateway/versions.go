package gateway

import (
	"context"
	"encoding/binary"
	"net/http"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// A version is what the gateway knows of the file that a path has now.
type version struct {
	// since is when it first served the file there. Unlike the file's own time, that
	// rises with each new version, so it can be a validator (RFC 9110, 8.8.2).
	since time.Time
	// s3Date is the file's own time for as long as that can stand for one version, and otherwise since.
	s3Date time.Time
}

// recordOf returns a record of a file, made now.
func recordOf(file client.Name) record {
	return record{At: time.Now().Unix(), Version: binary.BigEndian.Uint64(file.ID[:]), Size: file.Size}
}

func pathKey(file client.Name) []string { return []string{"path", file.Path} }

// versionOf notes that a file is being served at its path. The record counts the path's
// earlier versions, and its Last is when the path was last served.
func (g *Gateway) versionOf(ctx context.Context, file client.Name) version {
	r := g.served.update(pathKey(file), func(r *record) {
		now, before := recordOf(file), *r
		switch {
		case before == record{}:
			*r = now
		case before.Version != now.Version: // two versions must not share a second
			*r = now
			if r.Count = before.Count + 1; before.Last >= now.At {
				r.At++
			}
		case before.At > now.At+1: // the clock has been set back
			r.At = now.At
		}
		r.Last = max(now.At, r.At)
	})
	v := version{time.Unix(r.At, 0).UTC(), modified(file)}
	if r.Count > 0 || v.s3Date.After(v.since) {
		v.s3Date = v.since
	}
	wait.For(ctx, min(time.Until(v.since), time.Second)) // no answer may be dated before its Last-Modified
	return v
}

// listedDate returns the date that S3 would send with a file. It makes no new record if the file's own time will do.
func (g *Gateway) listedDate(ctx context.Context, file client.Name) time.Time {
	if own := modified(file); !own.After(time.Now()) && g.served.get(pathKey(file)) == (record{}) {
		return own
	}
	return g.versionOf(ctx, file).s3Date
}

// serveFile is serveItem for a path, which may have had other versions.
func (g *Gateway) serveFile(w *answer, r *http.Request, file client.Name, changed time.Time) error {
	if date, err := http.ParseTime(r.Header.Get("If-Modified-Since")); err == nil && date.After(time.Now()) {
		// Such a date proves nothing, and wget and curl discard a file that is sent with an earlier one.
		changed = time.Time{}
	}
	sending, done := context.WithCancel(r.Context())
	defer done()
	if err := g.beginDownload(sending, r, file); err != nil {
		return err
	}
	w.ofPath = true
	return g.serveItem(w, r, file, changed)
}
