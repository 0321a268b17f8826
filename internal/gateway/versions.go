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
	since           time.Time
	replacedAnother bool
}

// recordOf returns a record of a file, made now.
func recordOf(file client.Name) record {
	return record{At: time.Now().Unix(), Version: binary.BigEndian.Uint64(file.ID[:]), Size: file.Size}
}

// versionOf notes that a file is being served at its path. The record counts the path's earlier versions.
func (g *Gateway) versionOf(ctx context.Context, file client.Name) version {
	r := g.served.update([]string{"path", file.Path}, func(r *record) {
		switch now := recordOf(file); {
		case *r == record{}:
			*r = now
		case r.Version != now.Version: // the last one may have been served in this very second
			now.At, now.Count = now.At+1, r.Count+1
			*r = now
		case r.At > now.At+1: // the clock has been set back
			r.At = now.At
		}
	})
	since := time.Unix(r.At, 0).UTC()
	wait.For(ctx, min(time.Until(since), time.Second)) // no answer may be dated before its Last-Modified
	return version{since, r.Count > 0}
}

// serveFile is serveItem for a path, which may have had other versions.
func (g *Gateway) serveFile(w *answer, r *http.Request, file client.Name, changed time.Time) error {
	if date, err := http.ParseTime(r.Header.Get("If-Modified-Since")); err == nil && date.After(time.Now()) {
		// Such a date proves nothing, and wget and curl discard a file that is sent with an earlier one.
		changed = time.Time{}
	}
	finished, err := g.beginDownload(r, file)
	if err != nil {
		return err
	}
	err = g.serveItem(w, r, file, changed)
	if err == nil || w.begun.IsZero() {
		finished()
	}
	return err
}
