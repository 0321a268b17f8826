package gateway

import "net/http"

// letNginxCut marks the whole of a file as one that nginx may store, and that has already expired.
//
// With a cache, nginx strips a request's Range and conditions, and applies them itself only to an answer
// that it may store. Otherwise it sends the whole file, which aws and rclone take for their range.
func letNginxCut(h http.Header) {
	h.Set("X-Accel-Expires", "@1")
	// nginx 1.22 obeys whichever comes first. Go sorts the names, with lower case last.
	h["cache-control"] = h["Cache-Control"]
	delete(h, "Cache-Control")
}
