// Package inspected is a daemon's side of inspections. It checks the archive's orders, keeps them within
// caps that bound what a stolen key can do, and carries them out.
// docs/reference/provider-protocol.md, "Inspections", is the specification.
package inspected

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
)

// Config is what a Desk needs of its daemon.
type Config struct {
	Mesh mesh.Hash
	Key  keys.SignKey
	// Epoch is an epoch's length, by which the caps on work go.
	Epoch time.Duration
	// Charter returns the running epoch's charter. If that is not certain, the auditors may be going by another.
	Charter func() (charter *mesh.Charter, certain bool, err error)
	// Copies returns how many the catalog places at the daemon, or 0 if that is not known yet.
	Copies func() int
	// Copy writes a range of one of the daemon's copies, which it verifies. It lets challenges go first.
	Copy func(ctx context.Context, w io.Writer, id mesh.ItemID, r content.Range) error
	// Fetcher returns a reader of other providers, or why the daemon would be a poor witness now.
	Fetcher func() (*fetch.Fetcher, error)
	// Warned hears when the archive begins to warn this provider.
	Warned func(inspection.Warning)
}

// Desk takes a daemon's orders. It is safe for concurrent use.
type Desk struct {
	config  Config
	pauses  pauses
	tasks   *tasks
	recent  recent
	warning warning
}

// New returns a Desk, which must be closed.
func New(config Config) *Desk { return &Desk{config: config, tasks: newTasks(config.Epoch)} }

// Close ends the work under way.
func (d *Desk) Close() { d.tasks.stop() }

// Take answers a posted order. One that is forged costs at most the check of a signature.
func (d *Desk) Take(w http.ResponseWriter, r *http.Request) error {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, inspection.MaxOrder))
	if err != nil {
		return fault.Refuse(http.StatusBadRequest, "reading the order: %w", err)
	}
	order, err := inspection.Parse(body)
	if err != nil {
		return fault.WithStatus(http.StatusBadRequest, err)
	}
	answer, err := d.admit(order)
	if err != nil {
		return err
	}
	id := order.Digest(d.config.Mesh, d.config.Key)
	var t *task
	switch order.Kind {
	case inspection.Pause:
		return d.pause(w, id, order, answer)
	case inspection.Warn:
		if d.warning.take(order, time.Now()) {
			d.config.Warned(order.Warning)
		}
		w.WriteHeader(http.StatusNoContent)
		return nil
	case inspection.Hash:
		t, err = d.hash(id, order)
	case inspection.Witness:
		t, err = d.witness(id, order)
	default:
		err = fault.Refuse(http.StatusBadRequest, "an order to read belongs in a read's header")
	}
	if err != nil {
		return err
	}
	return t.tell(r.Context(), w, answer/2)
}

// admit returns the mesh's time to answer, if the daemon is to obey the order.
func (d *Desk) admit(order *inspection.Order) (time.Duration, error) {
	charter, certain, err := d.config.Charter()
	if err != nil {
		return 0, err
	}
	answer := charter.Params.AnswerTime()
	switch {
	case !order.Fresh(time.Now(), answer):
		return 0, fault.Refuse(http.StatusForbidden, "the order is too old or too new, or lasts too long; check both clocks")
	case !order.Binds(charter, d.config.Mesh, d.config.Key):
		return 0, fault.Refuse(http.StatusForbidden, "no key that may inspect has signed the order for this provider")
	case order.Kind == inspection.Pause && (!certain || !charter.Tagged()):
		return 0, fault.Refuse(http.StatusServiceUnavailable, "this provider cannot be sure that the auditors would excuse a pause")
	}
	return answer, nil
}

func (d *Desk) pause(w http.ResponseWriter, id mesh.Hash, order *inspection.Order, answer time.Duration) error {
	begun, err := d.pauses.begin(id, order, time.Now(), answer, inspection.PausesAtOnce(d.config.Copies()))
	if err != nil {
		return err
	}
	if begun {
		d.recent.note(order, nil, 0)
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

// Read answers a read if a pause or a test has a part in it, and otherwise leaves that to serve.
func (d *Desk) Read(w http.ResponseWriter, r *http.Request, id mesh.ItemID, want content.Range, serve func() error) error {
	if order := d.orderToRead(r, id, want); order != nil {
		err := serve()
		d.recent.note(order, err, order.Length)
		return err
	}
	if d.pauses.refuse(w, id, time.Now()) {
		return nil
	}
	if list, ok := d.tasks.list(id); ok && want.Within(list.Size) && want.Length <= content.ChunkSize {
		return list.WriteSlice(w, want)
	}
	err := serve()
	if errors.Is(err, ErrPaused) && !errors.Is(err, fault.ErrCutOff) && d.pauses.refuse(w, id, time.Now()) {
		return nil
	}
	return err
}

// orderToRead returns a read's order, if it has one for just that range. A relay that sees an order gains no other byte by it.
func (d *Desk) orderToRead(r *http.Request, id mesh.ItemID, want content.Range) *inspection.Order {
	text := r.Header.Get(inspection.OrderHeader)
	if text == "" {
		return nil
	}
	order, err := inspection.ParseText(text)
	if err != nil || order.Kind != inspection.Read || order.Item != id || want != (content.Range{Offset: order.Offset, Length: order.Length}) {
		return nil
	}
	if _, err := d.admit(order); err != nil {
		return nil
	}
	return order
}

// UntilPaused returns a writer for the download of an item, which fails once that is paused.
// A borrower could otherwise begin its downloads when it hears of a test, and go on through the pause.
func (d *Desk) UntilPaused(w io.Writer, id mesh.ItemID) io.Writer {
	return untilPaused{w, &d.pauses, id}
}

// Recent returns the latest tests, newest first.
func (d *Desk) Recent() []Test { return d.recent.list() }
