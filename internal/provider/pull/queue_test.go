package pull

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// Every item has itemSize bytes, and a source sends a piece a second.
const itemSize, piece = 10_000, 1_000

var archive, daemonKey = meshtest.Key("archive"), meshtest.Key("daemon").Public().Sign

// world is a queue with a store in memory, and sources that behave as their URLs say. It runs in virtual time.
type world struct {
	*Queue
	t     *testing.T
	ids   []mesh.ItemID
	items map[mesh.ItemID][]byte

	lock                   sync.Mutex
	drafts                 map[string][]byte
	open                   map[string]bool
	begun                  map[string]time.Time // when each draft was last opened
	stored                 map[mesh.ItemID][]byte
	basis                  upload.Basis // of the last call to Begin
	sent                   int          // by all sources
	room                   int          // for drafts, in bytes
	rotated, lacksACharter bool
}

func inWorld(t *testing.T, test func(*world)) {
	bubble.Test(t, func(t *testing.T) {
		w := &world{t: t, items: map[mesh.ItemID][]byte{}, drafts: map[string][]byte{}, open: map[string]bool{}, begun: map[string]time.Time{}, stored: map[mesh.ItemID][]byte{}, room: 1e9}
		for i := range byte(8) {
			data := make([]byte, itemSize)
			_, _ = rand.NewChaCha8([32]byte{i}).Read(data)
			w.ids, w.items[content.ID(data)] = append(w.ids, content.ID(data)), data
		}
		w.start(t.TempDir())
		defer func() { w.Close() }()
		test(w)
	})
}

func (w *world) start(dir string) {
	w.Queue = Open(Config{Store: w, Reader: w, Dir: dir, Ended: func(assign.Status) {}, Log: slog.New(slog.DiscardHandler),
		Authorized: func(keys.SignKey) (authorized, known bool) {
			w.locked(func() { authorized, known = !w.rotated && !w.lacksACharter, !w.lacksACharter })
			return authorized, known
		}})
	w.Start()
}

// crash starts a new queue from the records and drafts as they are now.
func (w *world) crash() {
	synctest.Wait()
	dir, drafts := w.t.TempDir(), maps.Clone(w.drafts)
	if err := os.CopyFS(dir, os.DirFS(w.config.Dir)); err != nil {
		w.t.Fatal(err)
	}
	w.Close()
	w.drafts = drafts
	w.start(dir)
}

func (w *world) locked(change func()) {
	w.lock.Lock()
	defer w.lock.Unlock()
	change()
}

func (w *world) holds(id mesh.ItemID) (whole bool) {
	w.locked(func() { whole = bytes.Equal(w.stored[id], w.items[id]) })
	return whole
}

func (w *world) sentBytes() (n int) {
	w.locked(func() { n = w.sent })
	return n
}

func (w *world) Read(ctx context.Context, out io.Writer, from fetch.Source, id mesh.ItemID, _, offset, length uint64) (n uint64, err error) {
	for ; n < length; n += piece {
		switch at := offset + n; {
		case from.URL == "down":
			return n, errors.New("connection refused")
		case from.URL == "stalls" && at >= itemSize/2:
			wait.For(ctx, 30*time.Second)
			return n, os.ErrDeadlineExceeded
		case from.URL == "damaged" && at == itemSize/2:
			return n, content.ErrMismatch
		case !wait.For(ctx, time.Second):
			return n, ctx.Err()
		}
		w.locked(func() { w.sent += piece })
		if _, err := out.Write(w.items[id][offset+n:][:piece]); err != nil {
			return n, err
		}
	}
	return n, nil
}

func (w *world) ReadOwn(_ context.Context, out io.Writer, id mesh.ItemID, _, offset, length uint64) (n uint64, err error) {
	var own []byte
	w.locked(func() { own = w.stored[id] })
	for ; n < length && err == nil; n += piece {
		if own == nil || !bytes.Equal(own[offset+n:][:piece], w.items[id][offset+n:][:piece]) {
			return n, content.ErrMismatch
		}
		_, err = out.Write(own[offset+n:][:piece])
	}
	return n, err
}

func (w *world) Has(_ context.Context, a assign.Assignment) (has bool) {
	w.locked(func() { has = w.stored[a.Item] != nil })
	return has
}

func (w *world) Keep(_ context.Context, a assign.Assignment, progress func(uint64)) error {
	w.locked(func() { w.basis = a.Basis })
	if progress(piece); !w.holds(a.Item) {
		return content.ErrMismatch
	}
	return nil
}

func (w *world) Begin(_ context.Context, a assign.Assignment, name string) (d Draft, err error) {
	w.locked(func() {
		inTurn := 0 // every source here is slow, so older drafts have given up their turns
		for other := range w.open {
			if time.Since(w.begun[other]) < slowTime {
				inTurn++
			}
		}
		if w.begun[name] = time.Now(); w.open[name] || inTurn == atOnce || len(w.open) >= atOnce+slowAtOnce {
			w.t.Errorf("a draft is opened twice, or %d are open already", len(w.open))
		}
		if int(w.IdleBytes())+(len(w.open)+1)*itemSize > w.room {
			err = upload.ErrNoRoom
			return
		}
		w.basis = a.Basis
		w.open[name], d = true, memoryDraft{w, a.Item, name, uint64(len(w.drafts[name]))}
	})
	return d, err
}

func (w *world) Discard(name string) {
	w.locked(func() {
		if delete(w.drafts, name); w.open[name] {
			w.t.Error("a draft is deleted while it is open")
		}
	})
}

type memoryDraft struct {
	w    *world
	id   mesh.ItemID
	name string
	kept uint64
}

func (d memoryDraft) Kept() uint64 { return d.kept }
func (d memoryDraft) Close()       { d.w.locked(func() { delete(d.w.open, d.name) }) }
func (d memoryDraft) Write(p []byte) (int, error) {
	d.w.locked(func() { d.w.drafts[d.name] = append(d.w.drafts[d.name], p...) })
	return len(p), nil
}

func (d memoryDraft) Finish(_ context.Context, rest io.Reader) error {
	_, err := io.CopyN(d, rest, int64(itemSize-d.kept))
	d.w.locked(func() {
		if err == nil && content.ID(d.w.drafts[d.name]) != d.id {
			err = content.ErrMismatch
		} else if err == nil {
			d.w.stored[d.id] = d.w.drafts[d.name]
			delete(d.w.drafts, d.name)
		}
	})
	return err
}

// order signs an order for item i, and gives it to the queue.
func (w *world) order(verb assign.Verb, i int, within time.Duration, sources ...string) assign.Order {
	a := assign.Assignment{Item: w.ids[i], Size: itemSize, Within: within}
	for _, name := range sources {
		a.Sources = append(a.Sources, download.Holder{Name: name, Source: fetch.Source{URL: name}})
	}
	o := assign.Sign(archive, daemonKey, verb, a, time.Now())
	w.send(o)
	return o
}

func (w *world) send(o assign.Order) assign.Status {
	status, err := w.Take(o, o.Digest(daemonKey))
	if err != nil {
		w.t.Fatal(err)
	}
	synctest.Wait()
	return status
}

func (w *world) status(i int) assign.Status {
	synctest.Wait()
	return w.send(assign.Order{Verb: assign.Ask, Assignment: assign.Assignment{Item: w.ids[i]}})
}

// after lets time pass, and then checks the state and cause of item i.
func (w *world) after(d time.Duration, i int, state assign.State, cause assign.Cause) assign.Status {
	w.t.Helper()
	time.Sleep(d)
	got := w.status(i)
	if got.State != state || got.Cause != cause {
		w.t.Fatalf("got %+v, want %s %s", got, state, cause)
	}
	return got
}

func TestAnySequenceOfOrdersAndCrashesEndsRightAndLeavesNothingBehind(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { inWorld(t, func(w *world) { playRandomly(w, rand.New(rand.NewPCG(seed, 0))) }) })
	}
}

func playRandomly(w *world, random *rand.Rand) {
	var taken []assign.Order
	owed := map[int]bool{} // the items whose last order names a sound source
	kinds := []string{"sound", "down", "stalls", "damaged"}
	for range 60 {
		switch i := random.IntN(len(w.ids)); random.IntN(8) {
		case 0, 1, 2:
			a, b := kinds[random.IntN(4)], kinds[random.IntN(4)]
			taken, owed[i] = append(taken, w.order(assign.Fetch, i, time.Hour, a, b)), a == "sound" || b == "sound"
		case 3:
			taken, owed[i] = append(taken, w.order(assign.Cancel, i, 0)), false
		case 4:
			before := w.status(i)
			for _, o := range taken {
				w.send(o)
			}
			if now := w.status(i); now.State != before.State || now.Bytes != before.Bytes {
				w.t.Fatalf("replays changed %+v to %+v", before, now)
			}
		case 5:
			w.crash()
		default:
			time.Sleep(time.Duration(random.IntN(20_000)) * time.Millisecond)
		}
		for i, id := range w.ids {
			if got := w.status(i); got.State == assign.Done && !w.holds(id) || owed[i] && got.State != assign.Done && !got.State.Active() {
				w.t.Fatalf("item %d: %+v", i, got)
			}
		}
	}
	time.Sleep(10 * time.Minute)
	for i := range w.ids {
		if got := w.status(i); got.State.Active() || owed[i] && got.State != assign.Done {
			w.t.Errorf("item %d ends as %+v", i, got)
		}
	}
	time.Sleep(keepEnded + forgetEvery)
	synctest.Wait()
	if records, _ := os.ReadDir(w.config.Dir); len(records)+len(w.tasks)+len(w.drafts)+len(w.open)+w.Active() > 0 || w.IdleBytes() > 0 {
		w.t.Errorf("%d records, %d tasks, %d drafts and %d idle bytes are left", len(records), len(w.tasks), len(w.drafts), w.IdleBytes())
	}
}

func TestACopyGoesOnFromItsLastByteAfterACrashOrWithNewSources(t *testing.T) {
	inWorld(t, func(w *world) {
		w.order(assign.Fetch, 0, time.Hour, "damaged")
		w.after(2500*time.Millisecond, 0, assign.Fetching, "")
		w.crash()
		got := w.after(time.Minute, 0, assign.Failed, assign.NoSource)
		if len(got.Sources) != 1 || !got.Sources[0].Damaged || got.Sources[0].FailedAt != itemSize/2 {
			t.Errorf("the damage is not reported: %+v", got)
		}
		w.order(assign.Fetch, 0, time.Hour, "stalls")
		w.after(time.Second, 0, assign.Fetching, "")
		w.order(assign.Fetch, 0, time.Hour, "sound")
		if w.after(6*time.Second, 0, assign.Done, ""); w.sentBytes() != itemSize {
			t.Errorf("%d bytes were sent", w.sentBytes())
		}
	})
}

func TestAnAssignmentThatCannotBeginFailsAtOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		w.order(assign.Fetch, 0, time.Hour, "down")
		w.after(0, 0, assign.Failed, assign.NoSource)
		w.order(assign.Fetch, 1, time.Hour)
		w.after(0, 1, assign.Failed, assign.NoSource)
	})
}

// Otherwise prune could take a drop between the two orders for leave to delete the copy.
func TestACopyIsStoredUnderTheBasisOfItsLatestOrder(t *testing.T) {
	inWorld(t, func(w *world) {
		later := w.order(assign.Fetch, 0, time.Hour, "sound").Assignment
		w.after(2500*time.Millisecond, 0, assign.Fetching, "")
		later.Basis.Seq++
		w.send(assign.Sign(archive, daemonKey, assign.Fetch, later, time.Now()))
		if w.after(time.Minute, 0, assign.Done, ""); w.basis != later.Basis || w.sentBytes() != itemSize {
			t.Errorf("the basis is %v, after %d bytes", w.basis, w.sentBytes())
		}
	})
}

func TestADraftThatAPowerCutDamagedIsFetchedAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		w.order(assign.Fetch, 0, time.Hour, "sound")
		w.after(2500*time.Millisecond, 0, assign.Fetching, "")
		w.locked(func() {
			for _, data := range w.drafts {
				clear(data)
			}
		})
		w.crash()
		w.after(time.Minute, 0, assign.Done, "")
	})
}

func TestTheStoresOwnCopyIsUsedAsFarAsItIsSound(t *testing.T) {
	inWorld(t, func(w *world) {
		for _, id := range w.ids[:2] {
			w.stored[id] = bytes.Clone(w.items[id])
		}
		w.stored[w.ids[1]][2*piece] ^= 1
		w.order(assign.Fetch, 0, time.Hour, "sound")
		if w.after(0, 0, assign.Done, ""); w.sentBytes() > 0 {
			t.Errorf("%d bytes were sent for a sound copy", w.sentBytes())
		}
		w.order(assign.Fetch, 1, time.Hour, "damaged") // at another byte
		w.after(time.Minute, 1, assign.Done, "")
	})
}

func TestAnExpiredAssignmentThatNobodyCancelsLeavesNoBytesInTheEnd(t *testing.T) {
	inWorld(t, func(w *world) {
		w.order(assign.Fetch, 0, 3*time.Second, "sound")
		w.after(5*time.Second, 0, assign.Failed, assign.Expired)
		time.Sleep(25 * time.Hour)
		w.locked(func() {
			if len(w.drafts)+len(w.stored) > 0 {
				t.Error("bytes are left")
			}
		})
	})
}

func TestAnAssignmentEndsWithItsTimeOrItsSignersAuthority(t *testing.T) {
	inWorld(t, func(w *world) {
		w.order(assign.Fetch, 0, 3*time.Second, "sound")
		w.after(5*time.Second, 0, assign.Failed, assign.Expired)
		w.order(assign.Cancel, 0, 0)

		w.order(assign.Fetch, 1, time.Hour, "sound")
		w.after(2500*time.Millisecond, 1, assign.Fetching, "")
		w.locked(func() { w.lacksACharter = true })
		w.crash()
		w.after(time.Minute, 1, assign.Queued, "")
		w.locked(func() { w.lacksACharter, w.rotated = false, true })
		if w.after(2*time.Second, 1, assign.Failed, assign.Unauthorized); len(w.drafts)+len(w.stored) > 0 {
			t.Error("bytes are left")
		}
	})
}

func TestTheDraftOfAFailedAssignmentGivesWayToANewOne(t *testing.T) {
	inWorld(t, func(w *world) {
		w.room = itemSize
		w.order(assign.Fetch, 0, time.Hour, "stalls")
		w.after(3*time.Minute, 0, assign.Failed, assign.NoSource)
		w.order(assign.Fetch, 1, time.Hour, "sound")
		w.order(assign.Fetch, 2, time.Hour, "sound")
		w.after(0, 2, assign.Failed, assign.NoRoom)
		if w.after(time.Minute, 1, assign.Done, ""); len(w.drafts) > 0 {
			t.Error("the draft is still there")
		}
	})
}

func TestAFullQueueIsBusy(t *testing.T) {
	inWorld(t, func(w *world) {
		w.Close()
		w.lacksACharter = true
		w.start("")
		for i := range maxActive + 1 {
			o := assign.Order{Assignment: assign.Assignment{Item: mesh.ItemID{byte(i), byte(i >> 8)}, Within: time.Hour}}
			if _, err := w.Take(o, o.Digest(daemonKey)); errors.Is(err, upload.ErrBusy) != (i == maxActive) {
				t.Fatalf("order %d: %v", i, err)
			}
		}
	})
}
