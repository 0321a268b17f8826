package shards

import (
	"context"
	"errors"
	"fmt"
	"io"
)

// A payloadReader gives a range of one stripe's payload, and decodes the rows that lack data cells.
type payloadReader struct {
	*gathering
	// What is left of the block that was taken last: so many bytes of these cells, laid end to end.
	cells [][]byte
	left  uint64
	own   [][]byte // room for the list of cells
}

func (r *Reader) openPayload(ctx context.Context, s Stripe, offset, length uint64, o order) (*payloadReader, error) {
	if err := s.check(); err != nil {
		return nil, err
	}
	if offset > s.Length || length > s.Length-offset {
		return nil, fmt.Errorf("%d bytes at %d are outside a stripe of %d", length, offset, s.Length)
	}
	o.offset, o.end, o.dataFirst = offset, offset+length, true
	return &payloadReader{gathering: r.gather(ctx, s, o)}, nil
}

// front returns the next bytes that lie together.
func (p *payloadReader) front() ([]byte, error) {
	if p.left == 0 {
		if err := p.load(); err != nil {
			return nil, err
		}
	}
	return p.cells[0][:min(uint64(len(p.cells[0])), p.left)], nil
}

func (p *payloadReader) advance(n int) {
	p.cells[0], p.left = p.cells[0][n:], p.left-uint64(n)
	if len(p.cells[0]) == 0 {
		p.cells = p.cells[1:]
	}
}

func (p *payloadReader) load() error {
	b, err := p.next()
	if err != nil {
		return err
	}
	if err := p.trim(b); err != nil {
		return err
	}
	p.own = append(p.own[:0], b.cells[b.first:b.last+1]...)
	p.cells, p.left = p.own, b.length
	p.cells[0] = p.cells[0][b.skip:]
	return nil
}

func (p *payloadReader) Read(to []byte) (int, error) {
	data, err := p.front()
	if err != nil {
		return 0, err
	}
	n := copy(to, data)
	p.advance(n)
	return n, nil
}

func (p *payloadReader) WriteTo(w io.Writer) (written int64, _ error) {
	for {
		data, err := p.front()
		if errors.Is(err, io.EOF) {
			return written, nil
		} else if err != nil {
			return written, err
		}
		n, err := w.Write(data)
		if written += int64(n); err != nil {
			return written, err
		}
		p.advance(n)
	}
}
