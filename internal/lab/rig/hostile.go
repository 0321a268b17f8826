package rig

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/watch"
)

// hostile is a mirror of the machine's own auditor that cheats its clients. The
// first part of a path says how.
type hostile struct{ *Machine }

var hostileWays = []string{"honest", "stale", "altered", "mixed", "dead", "denying", "short"}

var (
	askedRow  = regexp.MustCompile(`((?:provider|auditor)(?:=|%3D))\d+`)
	askedItem = regexp.MustCompile(`(item(?:=|%3D))\w+`)
)

// secrets returns the seeds of all the auditors' keys that the setup made.
func (h hostile) secrets() (seeds [][]byte) {
	paths, _ := filepath.Glob(h.path("a*.key")) // fails only for a bad pattern
	for _, path := range paths {
		var key struct {
			Seed format.Hex `json:"secret_seed"`
		}
		file, err := os.ReadFile(path)
		if err = errors.Join(err, json.Unmarshal(file, &key)); err != nil {
			log.Fatalf("reading %s: %v", path, err)
		}
		seeds = append(seeds, key.Seed)
	}
	return seeds
}

func (h hostile) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	way, path, _ := strings.Cut(r.URL.RequestURI()[1:], "/")
	latest := h.watcher.Latest()
	switch {
	case way == "dead":
		panic(http.ErrAbortHandler)
	case way == "stale" && strings.HasPrefix(path, "v1/latest"):
		path = fmt.Sprintf("v1/epochs/%d/head", max(1, latest-1-rand.N(2)))
	case way == "denying": // with true proofs that something else is absent
		path = askedItem.ReplaceAllString(askedRow.ReplaceAllString(path, "${1}99999"), "${1}"+strings.Repeat("f", 64))
	case way == "mixed":
		path = strings.Replace(path, fmt.Sprintf("epochs/%d/", latest), fmt.Sprintf("epochs/%d/", latest-1), 1)
	}
	status, body := watch.Get(r.Context(), h.watcher.URL+"/"+path)
	if status == 0 {
		panic(http.ErrAbortHandler)
	}
	if way == "altered" && len(body) > 0 && rand.N(3) > 0 {
		body[rand.N(len(body))] ^= 1 << rand.N(8)
	}
	if way == "short" && status == http.StatusOK && strings.HasPrefix(path, "v1/latest") {
		body = h.genesis.Forge(body, h.secrets())
	}
	w.WriteHeader(status)
	_, _ = w.Write(body) // the client may have been killed
}
