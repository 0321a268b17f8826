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
	// brokenFor is how long a download that broke off is expected to be resumed from any address.
	brokenFor = 24 * time.Hour
	// startPatience is how long a range waits for its reader to start over, since tools send several at once.
	startPatience = time.Second
	// syncedSize is the least size of a file whose download is on record even after a power cut.
	syncedSize = 1 << 20
)

// A reading is the keys under which one request is remembered.
type reading struct {
	// reader has the version that this program at this address last asked for. Its count is 1 if that was in pieces.
	reader []string
	// running counts this program's downloads of the whole file that have not ended well, from any address.
	// Once the path has another version, replaced counts them.
	running, replaced []string
}

func readingOf(r *http.Request, path string) reading {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return reading{[]string{"reader", host, r.UserAgent(), path}, []string{"running", r.UserAgent(), path}, []string{"replaced", r.UserAgent(), path}}
}

// beginDownload records a request for a file, or refuses it. Call finished unless the answer breaks off.
func (g *Gateway) beginDownload(r *http.Request, file client.Name) (finished func(), err error) {
	keys, now, ranges := readingOf(r, file.Path), recordOf(file), parseRanges(r.Header.Get("Range"))
	isGet := r.Method == http.MethodGet
	if isGet && !fromStart(ranges) {
		if r.Header.Get("If-Match")+r.Header.Get("If-Range")+r.Header.Get("If-Unmodified-Since") != "" {
			return func() {}, nil
		}
		if g.mayJoin(keys, now, ranges) && (!wait.For(r.Context(), startPatience) || g.mayJoin(keys, now, ranges)) {
			return nil, refuse(http.StatusPreconditionFailed, "PreconditionFailed",
				"%q has been replaced, and this range may continue a download of the earlier version; start over, or send If-Match", file.Path)
		}
	}
	isNew := false
	g.served.update(keys.reader, func(last *record) {
		// A reader of pieces starts over with HEAD. One of whole files may send that before it resumes.
		if isNew = last.Version != now.Version; isGet || last.Count > 0 {
			*last = now
			last.Count = uint64(min(len(ranges), 1))
		}
	})
	finished = func() {}
	if isGet && len(ranges) == 0 && file.Size > blockSize {
		finished = g.countRunning(keys, now)
	}
	if isGet && isNew && file.Size >= syncedSize {
		g.served.sync()
	}
	return finished, nil
}

// mayJoin reports whether some ranges of the present version may be added to bytes of another.
func (g *Gateway) mayJoin(keys reading, present record, ranges []byteRange) bool {
	last := g.served.get(keys.reader)
	if last.At != 0 && last.Version != present.Version && (asksForRest(ranges, last.Size) || last.Count > 0 && last.age() < piecesFor) {
		return true
	}
	// A reader's address may have changed, or may be shared with one who has begun the present version.
	g.turnOver(keys, present)
	broken := g.served.get(keys.replaced)
	return broken.Count > 0 && broken.age() < brokenFor && asksForRest(ranges, broken.Size)
}

// turnOver counts the running downloads as replaced, if they are not of the present version.
func (g *Gateway) turnOver(keys reading, present record) {
	var earlier record
	g.served.update(keys.running, func(running *record) {
		if running.Version != present.Version {
			earlier, *running = *running, record{}
		}
	})
	if earlier.Count == 0 {
		return
	}
	g.served.update(keys.replaced, func(replaced *record) {
		if replaced.age() < brokenFor {
			earlier.Count += replaced.Count
		}
		*replaced = earlier
	})
}

func (g *Gateway) countRunning(keys reading, now record) (finished func()) {
	g.turnOver(keys, now)
	g.served.update(keys.running, func(running *record) {
		now.Count = running.Count + 1
		*running = now
	})
	return func() {
		counted := true
		for _, key := range [][]string{keys.running, keys.replaced} {
			g.served.update(key, func(r *record) {
				if counted && r.Version == now.Version && r.Count > 0 {
					counted = false
					if r.Count--; r.Count == 0 {
						*r = record{}
					}
				}
			})
		}
	}
}
