package packer

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

const (
	// stripesAtOnce bounds memory: a stripe that is being read back holds about 70 MiB.
	stripesAtOnce = 8
	// uploadsAtOnce fills 16 Gbit/s at 50 Mbit/s each. On a narrower line, package line lets fewer run.
	uploadsAtOnce = 320
	// signEvery is how long a stripe that has been read back may wait for others to share its change.
	signEvery = time.Minute
	// LeastCapacity is the shortest limit that want of room can put on a stripe.
	LeastCapacity = 1 << 20
)

// A Batch is the items of one stripe, or one item that needs several.
type Batch struct {
	Code  stripe.Code
	Items []Item
	// Repacks means that the items are to get a stripe although they have one.
	Repacks bool

	// stripes is how many it takes. If that is several, each has at most capacity bytes.
	stripes  int
	capacity uint64
}

// A writer writes some batches, by one version of the catalog and one verdict.
type writer struct {
	*Packer
	sender   *place.Sender
	fresh    *shards.Reader // past any cache
	unlisted unlisted
	// diskRoom is how much of the archive's disk the temporary files may take.
	diskRoom                        uint64
	disk, stripes, reading, sending *semaphore.Weighted
}

func (p *Packer) newWriter(ctx context.Context) (*writer, error) {
	if !p.how.DryRun {
		if err := p.archive.Ready(); err != nil {
			return nil, err
		}
	}
	sender, err := place.NewSender(ctx, p.archive, p.how)
	if err != nil {
		return nil, err
	}
	free, err := durable.FreeBytes(p.archive.Dir)
	if err != nil {
		return nil, err
	}
	w := &writer{
		Packer: p, sender: sender, fresh: sender.Reader().FreshShards(), diskRoom: max(free/2, 1),
		stripes: semaphore.NewWeighted(stripesAtOnce), reading: semaphore.NewWeighted(readingRoom),
		sending: semaphore.NewWeighted(int64(cmp.Or(max(p.how.Parallel, 0), uploadsAtOnce))),
	}
	w.disk = semaphore.NewWeighted(int64(w.diskRoom))
	w.unlisted, err = readUnlisted(p.archive)
	return w, err
}

// spoolBytes returns about how much of the disk a stripe takes while it is written.
func spoolBytes(code stripe.Code, length uint64) uint64 { return length + uploadBytes(code, length) }

// uploadBytes returns the most that the shards of a payload take together.
func uploadBytes(code stripe.Code, length uint64) uint64 {
	return uint64(code.N) * (length/uint64(code.K) + stripe.CellSize + 2*stripe.HeaderSize)
}

// LongestStripe returns the longest payload for a code, where there is room enough.
func (p *Packer) LongestStripe(code stripe.Code) uint64 {
	return min(cmp.Or(p.Capacity, code.Capacity()), code.Capacity()-shiftRoom)
}

// capacity returns the longest payload for a code. Two such stripes fit the archive's disk, enough providers have room for a shard, and MaxBytes allows one.
// Each of those limits is rounded down to a power of two, so that the next run will probably cut the same stripes.
func (w *writer) capacity(code stripe.Code) uint64 {
	var rooms []uint64
	for _, offer := range w.sender.Offers() {
		if offer.Open {
			rooms = append(rooms, offer.Room)
		}
	}
	slices.Sort(rooms)
	capacity := w.LongestStripe(code)
	fits := func() bool {
		all := uploadBytes(code, capacity)
		return 2*spoolBytes(code, capacity) <= w.diskRoom && (len(rooms) < code.N || all/uint64(code.N) <= rooms[len(rooms)-code.N]) && (w.how.MaxBytes == 0 || all <= w.how.MaxBytes)
	}
	for capacity > LeastCapacity && !fits() {
		capacity = 1 << (bits.Len64(capacity-1) - 1)
	}
	return capacity
}

// A written batch has been read back, and waits to be signed.
type written struct {
	Batch
	notes []*note
}

// writeAll writes batches side by side, and signs what has been read back even if ctx ends. Only this goroutine uses the archive's handle.
func (w *writer) writeAll(ctx context.Context, batches []Batch) error {
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	defer w.sender.Watch(running)()
	results := make(chan written)
	go func() {
		defer close(results)
		var workers sync.WaitGroup
		defer workers.Wait()
		begun := semaphore.NewWeighted(stripesAtOnce)
		for _, b := range batches {
			if running.Err() != nil || begun.Acquire(running, 1) != nil {
				return
			}
			workers.Go(func() {
				defer begun.Release(1)
				switch done, err := w.write(running, b); {
				case err == nil && len(done.Items) > 0:
					results <- done
				case errors.Is(err, errSpool):
					stop(err)
				case err != nil && running.Err() == nil:
					w.fail(b, err)
				}
			})
		}
	}()
	due := time.NewTicker(cmp.Or(w.how.SignEvery, signEvery))
	defer due.Stop()
	news := time.NewTicker(time.Second)
	defer news.Stop()
	var done []written
	var unsigned error
	for open := true; open; {
		select {
		case one, more := <-results:
			if open = more; more {
				done = append(done, one)
				continue
			}
		case <-news.C:
			w.sender.FollowNews()
			continue
		case <-due.C:
		}
		if len(done) > 0 && unsigned == nil {
			if unsigned, done = w.sign(done), nil; unsigned != nil {
				stop(unsigned)
			} else if open && w.how.Listed != nil {
				w.how.Listed()
			}
		}
	}
	w.report.StruckOut.Join(w.sender.StruckOut())
	return cmp.Or(unsigned, ctx.Err(), context.Cause(running))
}

// write uploads a batch and reads it back. It reports the items that it cannot read, and leaves them out.
func (w *writer) write(ctx context.Context, b Batch) (written, error) {
	if b.stripes > 1 {
		notes, err := w.writeHuge(ctx, b)
		return written{b, notes}, err
	}
	done := written{Batch: b}
	n, err := w.writeStripe(ctx, b, b.length(), mesh.ItemID{}, func(to shardFiles) (n *note, err error) {
		if b.isOfFewFiles() {
			if n, err = w.encodeFiles(ctx, b, to); err == nil || errors.Is(err, errSpool) || ctx.Err() != nil {
				return n, err
			}
		}
		done.Items, n, err = w.encodeStaged(ctx, b, to)
		return n, err
	})
	done.notes = []*note{n}
	return done, err
}

// length returns the sum of the items' stored forms.
func (b Batch) length() (n uint64) {
	for _, it := range b.Items {
		n += stripe.StoredSize(it.Size)
	}
	return n
}

// writeStripe encodes, uploads and reads back one stripe of about some length. It returns nil if encode does.
func (w *writer) writeStripe(ctx context.Context, b Batch, length uint64, digest mesh.ItemID, encode func(shardFiles) (*note, error)) (*note, error) {
	if err := w.stripes.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer w.stripes.Release(1)
	room := int64(min(spoolBytes(b.Code, length), w.diskRoom))
	if err := w.disk.Acquire(ctx, room); err != nil {
		return nil, err
	}
	defer w.disk.Release(room)
	encoded, err := w.newShardFiles(b.Code)
	defer encoded.close()
	if err != nil {
		return nil, err
	}
	n, err := encode(encoded)
	if n == nil || err != nil {
		return nil, err
	}
	n.Repacks = b.Repacks
	u := &upload{writer: w, note: n, shards: encoded, size: n.Stripe.ShardSize()}
	if earlier := w.unlisted.notes[n.Stripe.ID()]; earlier != nil {
		u.begun, n.SeenIn = earlier.Holders, earlier.SeenIn
	}
	return n, u.run(ctx, digest)
}

func (w *writer) newSpool() (spool, error) {
	file, err := durable.Nameless(w.archive.Dir)
	return spool{file}, spoolError(err)
}
