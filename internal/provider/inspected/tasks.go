package inspected

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/access/inspect"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
)

// The caps on work, for an epoch.
const (
	hashes, hashesAtOnce        = 12, 1
	witnessMiB, witnessesAtOnce = 128, 2
	// hashStep is how much is opened at once. A bucket takes two requests for each.
	hashStep = 8 << 20
	// answerKept is how long a task's answer is kept once its time is up.
	answerKept = 5 * time.Minute
)

// tasks has the orders that take longer than a request. The sender posts each again until it gets the answer.
type tasks struct {
	open context.Context
	stop context.CancelFunc

	hashing, witnessing allowance

	mu    sync.RWMutex
	known map[mesh.Hash]*task          // until no replay can be fresh
	lists map[mesh.ItemID]content.Item // of digests, by their root
}

type allowance struct {
	units   *rate.Limiter
	running chan struct{}
}

func newAllowance(units, atOnce int, epoch time.Duration) allowance {
	return allowance{rate.NewLimiter(rate.Every(epoch/time.Duration(units)), units), make(chan struct{}, atOnce)}
}

type task struct {
	began time.Time
	done  chan struct{}

	mu     sync.Mutex
	answer []byte
	err    error
}

func newTasks(epoch time.Duration) *tasks {
	ts := &tasks{
		hashing: newAllowance(hashes, hashesAtOnce, epoch), witnessing: newAllowance(witnessMiB, witnessesAtOnce, epoch),
		known: map[mesh.Hash]*task{}, lists: map[mesh.ItemID]content.Item{},
	}
	ts.open, ts.stop = context.WithCancel(context.Background())
	return ts
}

var errBusy = fault.Refuse(http.StatusTooManyRequests, "this provider has done as much for inspections as it will for now")

// start returns an order's task. Unless that is known, it calls prepare for the work, and begins it.
func (ts *tasks) start(id mesh.Hash, from allowance, units int, prepare func() (work, error)) (*task, error) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if t := ts.known[id]; t != nil {
		return t, nil
	}
	work, err := prepare()
	if err != nil {
		return nil, err
	}
	if len(from.running) == cap(from.running) || !from.units.AllowN(time.Now(), units) {
		return nil, errBusy
	}
	from.running <- struct{}{}
	maps.DeleteFunc(ts.known, func(_ mesh.Hash, t *task) bool { return time.Since(t.began) > 2*inspection.Life })
	t := &task{began: time.Now(), done: make(chan struct{})}
	ts.known[id] = t
	go func() {
		t.set(work(ts.open))
		<-from.running
		close(t.done)
		time.AfterFunc(answerKept, func() { t.set(nil, fault.Refuse(http.StatusConflict, "that order was carried out long ago")) })
	}()
	return t, nil
}

// work returns the answer to an order.
type work func(context.Context) ([]byte, error)

func (t *task) set(answer []byte, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.answer, t.err = answer, err
}

// tell gives the task's answer if that is there within a time, and otherwise says that it is being worked on.
func (t *task) tell(ctx context.Context, w http.ResponseWriter, within time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	select {
	case <-t.done:
	case <-ctx.Done():
		w.WriteHeader(http.StatusAccepted)
		return nil
	}
	t.mu.Lock()
	answer, err := t.answer, t.err
	t.mu.Unlock()
	if err == nil {
		w.Header().Set("Content-Type", "application/octet-stream")
		_, err = w.Write(answer)
	}
	return err
}

// keepList serves a list of digests for a while, and returns its root.
func (ts *tasks) keepList(digests []byte) mesh.ItemID {
	root, list := content.InMemory(digests)
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.lists[root] = list
	time.AfterFunc(answerKept, func() {
		ts.mu.Lock()
		defer ts.mu.Unlock()
		delete(ts.lists, root)
	})
	return root
}

func (ts *tasks) list(root mesh.ItemID) (content.Item, bool) {
	ts.mu.RLock()
	defer ts.mu.RUnlock()
	list, ok := ts.lists[root]
	return list, ok
}

func checkLength(order *inspection.Order, blocks inspection.Blocks) error {
	if order.Length == 0 || order.Length > blocks.Longest {
		return fault.Refuse(http.StatusBadRequest, "an order to %v takes from 1 to %d bytes", order.Kind, blocks.Longest)
	}
	return nil
}

// hash returns the task that hashes an order's range, under the order's ID as the key.
func (d *Desk) hash(id mesh.Hash, order *inspection.Order) (*task, error) {
	return d.tasks.start(id, d.tasks.hashing, 1, func() (work, error) {
		return func(ctx context.Context) ([]byte, error) {
			digests, err := d.hashRange(ctx, id, order)
			d.recent.note(order, err, order.Length)
			if err != nil {
				return nil, err
			}
			root := d.tasks.keepList(digests)
			return root[:], nil
		}, checkLength(order, inspection.HashBlocks)
	})
}

func (d *Desk) hashRange(ctx context.Context, key mesh.Hash, order *inspection.Order) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, order.Lasts, errLate)
	defer cancel()
	list := inspection.HashBlocks.Under(key)
	for at, end := order.Offset, order.Offset+order.Length; at < end; at += hashStep {
		step := content.Range{Offset: at, Length: min(hashStep, end-at), Grouped: true}
		switch err := d.config.Copy(ctx, list, order.Item, step); {
		case ctx.Err() != nil:
			return nil, context.Cause(ctx)
		case fault.IsLoss(err):
			return nil, fault.Refuse(http.StatusGone, "the copy is absent or damaged")
		case err != nil:
			return nil, err
		}
	}
	return list.Digests(), nil
}

var errLate = fault.Refuse(http.StatusGatewayTimeout, "the store did not give the bytes in the time allowed")

// witness returns the task that downloads an order's range from another provider.
func (d *Desk) witness(id mesh.Hash, order *inspection.Order) (*task, error) {
	if err := checkLength(order, inspection.WitnessBlocks); err != nil {
		return nil, err
	}
	return d.tasks.start(id, d.tasks.witnessing, int((order.Length-1)>>20+1), func() (work, error) {
		fetcher, err := d.config.Fetcher()
		return func(ctx context.Context) ([]byte, error) {
			report := inspect.Observe(ctx, fetcher, order, id)
			d.recent.note(order, nil, report.Bytes)
			return json.Marshal(report)
		}, err
	})
}
