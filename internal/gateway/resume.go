package gateway

import (
	"net"
	"net/http"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// wget, curl, rclone and aws ask for the rest of a file without saying which version they have begun.
// So the gateway remembers what it has sent, and refuses a range that may continue another version.
// To ignore the range would not do: wget then skips the start of the answer.

const (
	// piecesFor is how long after one range a further one is taken for part of the same download.
	piecesFor = time.Hour
	// resumedFor is how long a download is expected to be resumed from any address. That all of it was sent
	// does not show that it arrived, since a proxy or a socket may have held the rest.
	resumedFor = 24 * time.Hour
	// startPatience is how long a range waits for its reader to start over, since tools send several at once.
	startPatience = time.Second
	// syncedSize is the least size of a file whose download is on record even after a power cut.
	syncedSize = 1 << 20
)

// A reading is the keys under which one request is remembered.
type reading struct {
	// reader has the version that this program at this address last asked for. Its count is 1 if that was in pieces.
	reader []string
	// whole has this program's last download of the whole file, from any address.
	// Once the path has another version, replaced has it.
	whole, replaced []string
}

func readingOf(r *http.Request, path string) reading {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return reading{[]string{"reader", host, r.UserAgent(), path}, []string{"whole", r.UserAgent(), path}, []string{"replaced", r.UserAgent(), path}}
}

// beginDownload records a request for a file's bytes, or refuses it.
func (g *Gateway) beginDownload(r *http.Request, file client.Name) error {
	if r.Method != http.MethodGet {
		return nil
	}
	keys, now, ranges := readingOf(r, file.Path), recordOf(file), parseRanges(r.Header.Get("Range"))
	if !fromStart(ranges) {
		if r.Header.Get("If-Match")+r.Header.Get("If-Range")+r.Header.Get("If-Unmodified-Since") != "" {
			return nil
		}
		if g.mayJoin(keys, now, ranges) && (!wait.For(r.Context(), startPatience) || g.mayJoin(keys, now, ranges)) {
			return refuse(http.StatusPreconditionFailed, "PreconditionFailed",
				"%q has been replaced, and this range may continue a download of the earlier version; start over, or send If-Match", file.Path)
		}
	}
	isNew := false
	g.served.update(keys.reader, func(last *record) {
		isNew, *last = last.Version != now.Version, now
		last.Count = uint64(min(len(ranges), 1))
	})
	if len(ranges) == 0 && file.Size > blockSize {
		g.turnOver(keys, now)
		g.served.update(keys.whole, func(whole *record) { *whole = now })
	}
	if isNew && file.Size >= syncedSize {
		g.served.sync()
	}
	return nil
}

// mayJoin reports whether some ranges of the present version may be added to bytes of another.
func (g *Gateway) mayJoin(keys reading, present record, ranges []byteRange) bool {
	last := g.served.get(keys.reader)
	if last.Count > 0 && last.age() < piecesFor { // this is a further piece, even if it asks for the rest
		return last.Version != present.Version
	}
	if last.At != 0 && last.Version != present.Version && asksForRest(ranges, last.Size) {
		return true
	}
	// A reader's address may have changed, or may be shared with one who has begun the present version.
	g.turnOver(keys, present)
	earlier := g.served.get(keys.replaced)
	return earlier.age() < resumedFor && asksForRest(ranges, earlier.Size)
}

// turnOver records the last whole download as replaced, if it is not of the present version.
func (g *Gateway) turnOver(keys reading, present record) {
	if whole := g.served.get(keys.whole); whole.At != 0 && whole.Version != present.Version {
		g.served.update(keys.replaced, func(replaced *record) { *replaced = whole })
	}
}
