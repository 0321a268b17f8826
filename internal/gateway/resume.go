package gateway

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// wget, curl, rclone and aws ask for part of a file without saying which version they have begun.
// Nothing tells one of their downloads from another: addresses change and are shared, a retry looks like
// a start, and what was sent may not have arrived. So a program gets no range of one version while a
// download of another, by that program anywhere, may yet ask for that range.
// To ignore the range would not do: wget then skips the start of the answer.

const (
	// piecesFor is how long after it was sent a range a download may ask for any other.
	piecesFor = time.Hour
	// resumedFor is how long after it was sent the whole file a download may ask for the rest, from any address.
	resumedFor = 24 * time.Hour
	// renewal is how often an answer that is still being sent is recorded again.
	renewal = time.Minute
	// piecePatience is how long a last piece waits for the one before it, since tools send several at once.
	piecePatience = time.Second
	// syncedSize is the least size of a file whose download is on record even after a power cut.
	syncedSize = 1 << 20
)

var errUnrecorded = errors.New("the gateway cannot use its state folder, so it could not keep a resumed download to one version")

// A reading is one GET of a path.
type reading struct {
	served           *table
	program, address string
	path             string
	version, size    uint64 // as in a record
	ranges           []byteRange
}

// piecesKey has the program's downloads that may ask for any range.
func (d reading) piecesKey() []string { return []string{"pieces", d.program, d.path} }

// restKey has the program's downloads that may ask for a range with some last byte. That is -1 for an open range.
func (d reading) restKey(last int64) []string {
	return []string{"rest", d.program, d.path, strconv.FormatInt(last, 10)}
}

// addressKey has the version that the program last read at this address. Its count is where a last piece would begin.
func (d reading) addressKey() []string { return []string{"reader", d.address, d.program, d.path} }

// beginDownload refuses a request for a file's bytes, or keeps it on record until ctx ends.
func (g *Gateway) beginDownload(ctx context.Context, r *http.Request, file client.Name) error {
	ranges := parseRanges(r.Header.Get("Range"))
	namesVersion := r.Header.Get("If-Match")+r.Header.Get("If-Range")+r.Header.Get("If-Unmodified-Since") != ""
	if r.Method != http.MethodGet || len(ranges) > 0 && namesVersion {
		return nil
	}
	unread := g.served.unread.Load()
	address, _, _ := net.SplitHostPort(r.RemoteAddr)
	d := reading{g.served, r.UserAgent(), address, file.Path, recordOf(file).Version, file.Size, ranges}
	if d.mayResumeAnother() && (!wait.For(ctx, piecePatience) || d.mayResumeAnother()) || !d.admitPiece() {
		return refuse(http.StatusPreconditionFailed, "PreconditionFailed",
			"%q has been replaced, and this range may continue a download of the earlier version; ask for the whole file, send If-Match, or try later", file.Path)
	}
	d.expectMore()
	isNew := d.recordAddress()
	if !g.served.flush() || g.served.unread.Load() != unread { // the log has the cause
		return errUnrecorded
	}
	if isNew && file.Size >= syncedSize {
		g.served.sync()
	}
	go func() {
		for wait.For(ctx, renewal) {
			d.expectMore()
		}
	}()
	return nil
}

// mayResumeAnother reports whether this may be the rest of a whole download of another version.
func (d reading) mayResumeAnother() bool {
	if len(d.ranges) != 1 || d.ranges[0].first <= 0 {
		return false
	}
	asked, here := d.ranges[0], d.served.get(d.addressKey())
	switch {
	case here.Version == d.version && here.Count == uint64(asked.first): // a last piece has the same form
		return false
	case here.Version != d.version && here.At != 0 && (asked.last < 0 || uint64(asked.last)+1 == here.Size): // however long ago
		return true
	}
	return d.served.get(d.restKey(asked.last)).sinceOther(d.version) < resumedFor
}

// admitPiece reports whether this cannot be a piece of a download of another version. It checks and
// records in one step, since two requests at once may have found different versions.
func (d reading) admitPiece() (ok bool) {
	if asksForAll(d.ranges) {
		return true
	}
	d.served.update(d.piecesKey(), func(r *record) {
		if ok = r.sinceOther(d.version) >= piecesFor; ok {
			d.markSent(r)
		}
	})
	return ok
}

// expectMore records which ranges this download may go on to ask for.
func (d reading) expectMore() {
	if len(d.ranges) > 0 {
		d.served.update(d.piecesKey(), d.markSent)
	} else {
		d.served.update(d.restKey(-1), d.markSent)
		d.served.update(d.restKey(int64(d.size)-1), d.markSent)
	}
}

// recordAddress reports whether the version is new to this program at this address.
func (d reading) recordAddress() (isNew bool) {
	d.served.update(d.addressKey(), func(r *record) {
		if isNew = r.Version != d.version; isNew {
			*r = record{Version: d.version, Size: d.size}
		}
		if r.At = time.Now().Unix(); len(d.ranges) == 1 && uint64(d.ranges[0].last+1) < d.size {
			r.Count = max(r.Count, uint64(d.ranges[0].last+1))
		}
	})
	return isNew
}

// markSent notes that this version is being sent. Last is when any other last was.
func (d reading) markSent(r *record) {
	if r.Version != d.version {
		r.Version, r.Last = d.version, r.At
	}
	r.At = time.Now().Unix()
}

// sinceOther returns the time since markSent noted any version but the given one.
func (r record) sinceOther(version uint64) time.Duration {
	if r.Version == version {
		return time.Since(time.Unix(r.Last, 0))
	}
	return time.Since(time.Unix(r.At, 0))
}
