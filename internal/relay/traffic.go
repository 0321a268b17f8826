package relay

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/system/crowd"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/monthly"
)

// piece is the most that a transfer moves in one turn at the limit on rate.
const piece = 32 << 10

var errMonthUsed = errors.New("this relay has used up its traffic for the month")

// traffic applies the owner's limits on bytes. It is safe for concurrent use, apart from save.
type traffic struct {
	limit   *crowd.Turnstile // of bytes; nil for none
	monthly uint64
	file    string
	saved   monthly.Count

	mu    sync.Mutex
	month monthly.Count
	total uint64
}

func newTraffic(config Config) (*traffic, error) {
	t := &traffic{monthly: config.Monthly, file: config.CountFile}
	if config.Rate > 0 {
		t.limit = crowd.NewTurnstile(rate.Limit(config.Rate), int(max(piece, min(config.Rate/10, 1<<30))))
	}
	if t.file == "" {
		return t, nil
	}
	data, err := os.ReadFile(t.file)
	if err == nil {
		err = json.Unmarshal(data, &t.month)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading this month's traffic from %s: %w; delete the file to count from zero", t.file, err)
	}
	return t, nil
}

// add counts bytes, and returns the counts for this month and since the start.
func (t *traffic) add(bytes int) (month monthly.Count, total uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.month.TurnTo(time.Now())
	t.month.Bytes += uint64(bytes)
	t.total += uint64(bytes)
	return t.month, t.total
}

// check returns errMonthUsed once the monthly limit is reached.
func (t *traffic) check() error { return t.spend(0) }

func (t *traffic) spend(bytes int) error {
	if month, _ := t.add(bytes); t.monthly > 0 && month.Bytes >= t.monthly {
		return errMonthUsed
	}
	return nil
}

// save writes the month's count if it has changed. A crash loses what came since.
func (t *traffic) save() error {
	month, _ := t.add(0)
	if t.file == "" || month == t.saved {
		return nil
	}
	data, err := json.Marshal(month)
	if err == nil {
		err = durable.WriteFile(t.file, data)
	}
	if err == nil {
		t.saved = month
	}
	return err
}

// meter puts a connection to a daemon under the limits.
func (t *traffic) meter(conn net.Conn, way trip) net.Conn {
	m := &meteredConn{Conn: conn, in: conn, traffic: t, paced: !way.short && t.limit != nil}
	m.open, m.closed = context.WithCancel(context.Background())
	if !way.listed {
		m.in = io.LimitReader(conn, newcomerBytes)
	}
	return m
}

type meteredConn struct {
	net.Conn
	in      io.Reader
	traffic *traffic
	paced   bool // challenges never wait for the limit on rate
	open    context.Context
	closed  context.CancelFunc
}

func (m *meteredConn) charge(bytes int) error {
	if err := m.traffic.spend(bytes); err != nil || !m.paced {
		return err
	}
	return m.traffic.limit.PassN(m.open, m, bytes)
}

func (m *meteredConn) Read(p []byte) (int, error) {
	n, err := m.in.Read(p[:min(len(p), piece)])
	return n, cmp.Or(m.charge(n), err)
}

func (m *meteredConn) Write(p []byte) (sent int, err error) {
	for sent < len(p) && err == nil {
		var n int
		n, err = m.Conn.Write(p[sent:min(len(p), sent+piece)])
		sent += n
		err = cmp.Or(err, m.charge(n))
	}
	return sent, err
}

func (m *meteredConn) Close() error {
	m.closed()
	return m.Conn.Close()
}
