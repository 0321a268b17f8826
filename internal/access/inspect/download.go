package inspect

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/format/inspection"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// DefaultDownload is the usual length of a long read. It is a client's first request for a whole copy, and
// begins at a multiple of it as that does.
const DefaultDownload = 1 << 20

// slowestCell keeps a test's requests at four cells or more. On a distant line, shorter ones would time the round trips.
const slowestCell = 125 * time.Millisecond

// Download reads about so many bytes at a random place of a copy, in a client's requests. Zero means DefaultDownload.
func (t *Tester) Download(ctx context.Context, c Copy, length uint64) Result {
	if c.Size == 0 {
		return Result{}.as(inspection.Void, "an empty item cannot be tested")
	}
	return t.byEveryWay(ctx, c, length, func(order *inspection.Order) (inspection.Report, error) {
		return Observe(ctx, t.Fetcher, order, mesh.Hash{}), nil
	})
}

// Witness is Download through another provider's daemon, whose address the tested provider cannot tell from a
// client's. The witness must prove that it got the bytes. Nothing proves a failure, so it can lie about that.
func (t *Tester) Witness(ctx context.Context, c Copy, witness fetch.Source, length uint64) Result {
	if c.Size == 0 {
		return Result{}.as(inspection.Void, "an empty item cannot be tested")
	}
	client := t.client()
	defer client.close()
	return t.byEveryWay(ctx, c, length, func(order *inspection.Order) (report inspection.Report, err error) {
		order.Sign(t.Secret, t.Mesh, witness.Key)
		answer, err := client.await(ctx, witness, order, order.Lasts+2*t.Answer)
		if err != nil {
			return report, err
		}
		if err := json.Unmarshal(answer, &report); err != nil || report.Outcome != inspection.Passed {
			return report, err
		}
		return report, t.checkDigests(ctx, c, order, order.Digest(t.Mesh, witness.Key), report.Digests)
	})
}

// DownloadLength returns the length of a long read, given the usual one and a random number.
// One in eight is twice as long, so that a provider cannot stop where all tests do.
func DownloadLength(usual, random uint64) uint64 {
	if random%8 == 0 {
		return 2 * usual
	}
	return usual
}

func (t *Tester) newDownload(c Copy, length uint64) *inspection.Order {
	length = DownloadLength(cmp.Or(length, DefaultDownload), draw(math.MaxUint64))
	start, step, end := uint64(0), uint64(DefaultDownload), c.Size
	if c.Shard && c.Size >= stripe.HeaderSize+stripe.CellSize {
		start, step = stripe.HeaderSize, stripe.CellSize
		end, length = end-(end-start)%step, max(length/step, 1)*step
	}
	offset := start + draw(end-start)/step*step
	if offset > start && end-offset < length/2 { // too little is left for a test of speed
		offset -= min((length+step-1)/step*step, offset-start)
	}
	length = min(length, inspection.WitnessBlocks.Longest, end-offset)
	order := newOrder(inspection.Witness, c, offset, length, inspection.TimeFor(length, inspection.LeastDownloadRate, 2*t.Answer)) // Observe waits half of it for a byte
	order.Target = inspection.Target{URL: c.At.URL, Stock: c.At.Stock, Key: c.At.Key}
	return order
}

var errFalseWitness = errors.New("it says that it read the bytes, and its digests are wrong")

// checkDigests compares one of a witness's digests with the provider's bytes.
func (t *Tester) checkDigests(ctx context.Context, c Copy, order *inspection.Order, key mesh.Hash, digests []byte) error {
	blocks := inspection.WitnessBlocks
	count := blocks.Count(order.Length)
	if uint64(len(digests)) != count*blocks.Digest {
		return errFalseWitness
	}
	i := draw(count)
	want, err := t.digestOf(ctx, c, blocks, key, order, i)
	if err == nil && !bytes.HasPrefix(digests[i*blocks.Digest:], want) {
		return errFalseWitness
	}
	return err
}

// byEveryWay returns the result of a long read. One slow relay can use up all of its time, so a slow read
// of a provider with several ways is made again by each way alone, and the fastest counts.
func (t *Tester) byEveryWay(ctx context.Context, c Copy, length uint64, observe func(*inspection.Order) (inspection.Report, error)) Result {
	best := t.judgeDownload(ctx, c, t.newDownload(c, length), observe)
	address, err := relayed.Parse(c.At.URL)
	if err != nil || len(address.Ways()) == 1 {
		return best
	}
	for _, way := range slices.Backward(address.Ways()) { // the first has had its chance
		if best.Outcome != inspection.Slow {
			break
		}
		order := t.newDownload(c, length)
		order.Target.URL = way.String()
		if r := t.judgeDownload(ctx, c, order, observe); r.Outcome == inspection.Passed || r.Outcome == inspection.Slow && r.rate() > best.rate() {
			best = r
		}
	}
	return best
}

// rate returns the bytes a second of a long read.
func (r Result) rate() float64 { return float64(r.Served) / r.Took.Seconds() }

// judgeDownload returns the result of the long read that observe makes. The tester's own
// short read comes afterwards, since a provider could take it for a warning to serve strangers.
func (t *Tester) judgeDownload(ctx context.Context, c Copy, order *inspection.Order, observe func(*inspection.Order) (inspection.Report, error)) Result {
	report, err := observe(order)
	r := Result{Asked: order.Length}
	if err != nil {
		return r.as(inspection.Void, "the witness gave no report that holds: %v", err)
	}
	r.Served, r.Took = min(report.Bytes, order.Length), time.Duration(report.Millis)*time.Millisecond
	switch report.Outcome {
	case inspection.Passed:
		r.Awake = true
		return r.as(inspection.Passed, "it sent %d bytes in %v", r.Served, r.Took)
	case inspection.Slow, inspection.Missing, inspection.Capped, inspection.Refused:
		if !t.pausedByUs(c, report.Paused...) {
			return t.explain(ctx, c, r.as(report.Outcome, "it sent %d of %d bytes in %v: %s", r.Served, r.Asked, r.Took, report.Detail))
		}
	}
	return r.as(inspection.Void, "%s", report.Detail)
}

// Observe makes the long read that an order of kind Witness describes, with a client's code. It hashes the bytes under key, and keeps none.
func Observe(ctx context.Context, f *fetch.Fetcher, order *inspection.Order, key mesh.Hash) inspection.Report {
	began, list := time.Now(), inspection.WitnessBlocks.Under(key)
	inTime, cancel := context.WithTimeout(ctx, order.Lasts)
	defer cancel()
	pool := fetch.NewPool(1, order.Lasts)
	defer pool.CloseIdle()
	c := Copy{At: fetch.Source{URL: order.Target.URL, Stock: order.Target.Stock, Key: order.Target.Key}, Item: order.Item, Size: order.Size}
	asClient := readWholeCopy
	if order.Offset%stripe.CellSize == stripe.HeaderSize {
		asClient = readCells
	}
	n, err := asClient(inTime, f.Keeping(pool).Within(order.Lasts/2).Impatient(), list, c, order.Offset, order.Length)
	report := inspection.Report{Bytes: n, Millis: time.Since(began).Milliseconds()}
	if err == nil {
		report.Outcome, report.Digests = inspection.Passed, list.Digests()
		return report
	}
	report.Detail = err.Error()
	switch paused, isPaused := errors.AsType[*fetch.Paused](err); {
	case ctx.Err() != nil || ownTrouble(err) || errors.Is(err, fetch.ErrForbidden):
		report.Outcome = inspection.Void
	case isPaused:
		report.Outcome, report.Paused = inspection.Refused, paused.Orders
	case errors.Is(err, fetch.ErrCapped):
		report.Outcome = inspection.Capped
	case saysMissing(err):
		report.Outcome = inspection.Missing
	case inTime.Err() != nil && report.Bytes > 0:
		report.Outcome = inspection.Slow
	default:
		report.Outcome = inspection.Refused
	}
	return report
}

// readWholeCopy reads a range as a client does that has one holder. It returns that holder's error.
func readWholeCopy(ctx context.Context, f *fetch.Fetcher, w io.Writer, c Copy, offset, length uint64) (uint64, error) {
	item := download.Item{ID: c.Item, Size: c.Size, Holders: []download.Holder{{Source: c.At}}}
	shares, err := download.Range(ctx, f, item, offset, length, w)
	if len(shares) == 0 {
		return 0, err
	}
	if err != nil && ctx.Err() == nil {
		err = cmp.Or(shares[0].Err, err)
	}
	return shares[0].Bytes, err
}

// readCells reads a range of a shard in the growing requests of a stripe's reader.
func readCells(ctx context.Context, f *fetch.Fetcher, w io.Writer, c Copy, offset, length uint64) (done uint64, err error) {
	for run, cellTime := 0, time.Duration(0); done < length && err == nil; {
		run = shards.NextRun(run, cellTime)
		began := time.Now()
		var n uint64
		n, err = f.Read(ctx, w, c.At, c.Item, c.Size, offset+done, min(uint64(run)*stripe.CellSize, length-done))
		done, cellTime = done+n, min(max(time.Since(began)/time.Duration(run), 1), slowestCell)
	}
	if err != nil {
		err = cmp.Or(ctx.Err(), err)
	}
	return done, err
}
