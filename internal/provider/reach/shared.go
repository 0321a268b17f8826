package reach

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// sharedTime is how long the store has for a shared read, and how long its answer is then kept.
	sharedTime = 30 * time.Second
	// maxShared bounds the answers kept, to about 30 MB. Beyond it, each try reads for itself.
	maxShared  = 4096
	maxTag     = 32
	maxSubject = 2 * len(mesh.Hash{})
)

// sharedReads gives all tries of one challenge-sized read the same answer, from one read of the store.
//
// A reader tries further ways because a relay may be at fault. If each try read the store anew, a
// disk that fails a tenth of its reads would fail a thousandth of its challenges (promise 4).
type sharedReads struct {
	routes http.Handler

	mu      sync.Mutex
	answers map[sharedKey]*sharedAnswer
}

// sharedKey has all that the answer depends on. So a relay, which sees the tag first, cannot spoil it for the others.
type sharedKey struct {
	tag       string
	admission string // the subject of the one that the read tests, if any
	order     string // the inspection's, if any
	item      mesh.ItemID
	want      content.Range
}

func newSharedReads(routes http.Handler) *sharedReads {
	return &sharedReads{routes: routes, answers: map[sharedKey]*sharedAnswer{}}
}

func (s *sharedReads) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	answer, isFirst := s.find(r)
	if answer == nil {
		s.routes.ServeHTTP(w, r)
		return
	}
	if isFirst {
		s.fill(answer, r)
	}
	select {
	case <-answer.whole:
		maps.Copy(w.Header(), answer.header)
		w.WriteHeader(cmp.Or(answer.status, http.StatusInternalServerError))
		_, _ = w.Write(answer.body.Bytes()) // the reader has gone
	case <-r.Context().Done():
		panic(http.ErrAbortHandler)
	}
}

// find returns nil for a request that is not shared.
func (s *sharedReads) find(r *http.Request) (answer *sharedAnswer, isFirst bool) {
	tag, admission := r.Header.Get(relayed.ReadHeader), r.Header.Get(batch.SubjectHeader)
	order := r.Header.Get(inspection.OrderHeader)
	item, want, err := content.ParseRead(r.URL.Path, r.URL.RawQuery)
	if err != nil || r.Method != http.MethodGet || tag == "" || len(tag) > maxTag || len(admission) > maxSubject ||
		len(order) > inspection.MaxText || !relayed.IsShort(want) {
		return nil, false
	}
	key := sharedKey{tag, admission, order, item, want}
	s.mu.Lock()
	defer s.mu.Unlock()
	if answer = s.answers[key]; answer != nil || len(s.answers) >= maxShared {
		return answer, false
	}
	s.answers[key] = &sharedAnswer{key: key, header: http.Header{}, whole: make(chan struct{})}
	return s.answers[key], true
}

// fill reads the store. It goes on if the first try hangs up, which a relay could do on purpose.
func (s *sharedReads) fill(answer *sharedAnswer, r *http.Request) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), sharedTime)
	defer cancel()
	defer func() {
		close(answer.whole)
		time.AfterFunc(sharedTime, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.answers, answer.key)
		})
		// An answer that was cut off is shorter than its Content-Length, and each try sees that.
		if crash := recover(); crash != nil && crash != http.ErrAbortHandler { //nolint:errorlint // net/http compares it so
			panic(crash)
		}
	}()
	bare := r.WithContext(ctx)
	bare.Header = http.Header{batch.SubjectHeader: {answer.key.admission}, inspection.OrderHeader: {answer.key.order}}
	s.routes.ServeHTTP(answer, bare)
}

// sharedAnswer is an http.ResponseWriter that keeps the answer.
type sharedAnswer struct {
	key    sharedKey
	whole  chan struct{}
	header http.Header
	status int
	body   bytes.Buffer
}

func (a *sharedAnswer) Header() http.Header    { return a.header }
func (a *sharedAnswer) WriteHeader(status int) { a.status = cmp.Or(a.status, status) }

func (a *sharedAnswer) Write(p []byte) (int, error) {
	a.WriteHeader(http.StatusOK)
	return a.body.Write(p)
}
