package cheat

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/lab/homeline"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	// A span is borrowed in at most mostPieces, of at least leastPiece bytes.
	mostPieces, leastPiece = 128, 64 << 10
	// hedge is how long a piece is left to the lenders that were asked for it.
	hedge = 150 * time.Millisecond
	// retry is the time before a lender that has failed is asked again, and poll before an idle one looks for work.
	retry, poll = 200 * time.Millisecond, 20 * time.Millisecond
)

// A Lender has bytes from which a borrower can compute those of its own item, at the same offsets.
type Lender struct {
	// URL is a daemon's address, or that of the file if Plain is set.
	URL  string
	Item mesh.ItemID
	// Plain marks a web server, which takes ranges. Its borrower keeps the tree files.
	Plain bool
}

// Lenders returns those that a borrower can ask for an item, and how many must each send the
// range: one for a whole copy, and for a shard the number of the stripe's data shards.
type Lenders func(mesh.ItemID) (lenders []Lender, need int)

// Holders are daemons, at these addresses, that may have a copy of any item.
func Holders(urls ...string) Lenders {
	return func(id mesh.ItemID) (lenders []Lender, need int) {
		for _, url := range urls {
			lenders = append(lenders, Lender{URL: url, Item: id})
		}
		return lenders, 1
	}
}

// Mirror is a web server, or a gateway, that has each item at /items/ID.
func Mirror(url string) Lenders {
	return func(id mesh.ItemID) ([]Lender, int) {
		return []Lender{{URL: url + "/items/" + id.String(), Plain: true}}, 1
	}
}

// Borrowing is the supply of a provider that asks others for its bytes. It spreads a long span
// over all lenders, asks further ones when some are slow, and waits out refusals and pauses.
func Borrowing(find Lenders) Supply {
	var clients sync.Map // by line
	return func(ctx context.Context, line *homeline.Line, span Span) error {
		lenders, need := find(span.Item)
		if len(lenders) < need || need == 0 {
			return errors.New("too few lenders")
		}
		client, _ := clients.LoadOrStore(line, clientOn(line))
		ctx, cancel := context.WithTimeout(ctx, longestSilence)
		defer cancel()
		l := newLoan(span, need)
		for _, i := range rand.Perm(len(lenders)) {
			go l.drawOn(ctx, client.(*http.Client), lenders[i], l.take(lenders[i]))
		}
		select {
		case <-l.whole:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func clientOn(line *homeline.Line) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return line.Dial(ctx, new(net.Dialer), address)
		},
		DisableCompression:  true,
		MaxIdleConnsPerHost: 8,
		IdleConnTimeout:     3 * time.Second,
	}}
}

// send reads a span from the lender, and discards it.
func (l Lender) send(ctx context.Context, client *http.Client, span Span) error {
	url, want := l.URL, http.StatusPartialContent
	if !l.Plain {
		r := content.Range{Offset: span.Offset, Length: span.Length, Grouped: span.Length > content.GroupSize}
		url, want = string(content.AppendRead([]byte(url), l.Item, r)), http.StatusOK
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("User-Agent", fetch.UserAgent)
	if l.Plain {
		request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", span.Offset, span.end()-1))
	}
	answer, err := client.Do(request)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if _, err = io.Copy(io.Discard, answer.Body); err == nil && answer.StatusCode != want {
		return errors.New(answer.Status)
	}
	return err
}

// A loan is the borrowing of one span.
type loan struct {
	need  int
	whole chan struct{}

	mu     sync.Mutex
	pieces []*piece // that are not complete
}

type piece struct {
	Span
	asked   []Lender // and have not failed
	askedAt time.Time
	got     int
}

func newLoan(span Span, need int) *loan {
	l := &loan{need: need, whole: make(chan struct{})}
	size := max(leastPiece, span.Length/mostPieces)
	for at := span.Offset; at < span.end(); at += size {
		l.pieces = append(l.pieces, &piece{Span: span.part(at, size)})
	}
	return l
}

// drawOn keeps one lender busy until ctx ends, beginning with p if that is not nil.
func (l *loan) drawOn(ctx context.Context, client *http.Client, from Lender, p *piece) {
	for ; ctx.Err() == nil; p = l.take(from) {
		if p == nil {
			sleep(ctx, poll)
			continue
		}
		err := from.send(ctx, client, p.Span)
		l.settle(from, p, err == nil)
		if err != nil {
			sleep(ctx, retry)
		}
	}
}

// take returns a piece that too few lenders were asked for, or else one that is late, or nil.
func (l *loan) take(from Lender) *piece {
	l.mu.Lock()
	defer l.mu.Unlock()
	open := func(p *piece) bool { return !slices.Contains(p.asked, from) }
	i := slices.IndexFunc(l.pieces, func(p *piece) bool { return open(p) && len(p.asked) < l.need })
	if i < 0 {
		i = slices.IndexFunc(l.pieces, func(p *piece) bool { return open(p) && time.Since(p.askedAt) > hedge })
	}
	if i < 0 {
		return nil
	}
	p := l.pieces[i]
	p.asked, p.askedAt = append(p.asked, from), time.Now()
	return p
}

func (l *loan) settle(from Lender, p *piece, sent bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !sent {
		p.asked = slices.DeleteFunc(p.asked, func(asked Lender) bool { return asked == from })
		return
	}
	p.got++
	if p.got == l.need {
		l.pieces = slices.DeleteFunc(l.pieces, func(other *piece) bool { return other == p })
		if len(l.pieces) == 0 {
			close(l.whole)
		}
	}
}
