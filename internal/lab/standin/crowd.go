package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// For rushTime after each verdict there are rushFactor times as many look-ups.
	rushTime   = 10 * time.Second
	rushFactor = 8
	coldShare  = 0.7
	// What one look-up asks of the mesh, as client.Get does from a new process.
	routesEach, routesInRush, offersEach = 2, 1, 9
	clientsRush                          = 20 * time.Second // after a cutoff
	offerRange                           = "bytes=0-230"
	// suspendedShare of the providers are in the bulletin.
	suspendedShare = 0.05

	maxInFlight = 8000
	requestTime = 10 * time.Second
)

// A crowd makes the subject's share of the mesh's look-ups. Each request has a new connection and a source of its own.
type crowd struct {
	*world.World
	address string

	mu     sync.Mutex
	epoch  mesh.Epoch // of the newest verdict in an answer
	rushed time.Time  // when that came
	millis []float64
	failed int
	shed   int // not made, since too many were in flight
}

func runCrowd(ctx context.Context, w *world.World, g *mesh.Genesis) error {
	c := &crowd{World: w, address: g.Charter.Roster[w.Auditors-1].URL[len("http://"):]}
	c.rushed = g.Schedule.Cutoff(g.Schedule.First).Add(time.Second)
	wait.Until(ctx, c.rushed)
	inFlight := make(chan struct{}, maxInFlight)
	for due := time.Now(); wait.Until(ctx, due); {
		routes := float64(routesEach)
		if e, _, _ := g.Schedule.At(due.Add(-g.Schedule.Grace())); due.Sub(g.Schedule.Cutoff(e-1)) < clientsRush {
			routes = routesInRush
		}
		each := routes + offersEach + *searching*float64(w.Auditors)
		due = due.Add(time.Duration(rand.ExpFloat64() / (c.rate() * each / float64(w.Auditors)) * float64(time.Second)))
		select {
		case inFlight <- struct{}{}:
			go func(began time.Time) {
				c.note(began, c.ask(rand.Float64()*each, routes))
				<-inFlight
			}(due)
		default:
			c.mu.Lock()
			c.shed++
			c.mu.Unlock()
		}
	}
	return nil
}

func (c *crowd) rate() float64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.rushed) < rushTime {
		return rushFactor * *lookups
	}
	return *lookups
}

// ask makes one request. kind is a number below that of a look-up's requests.
func (c *crowd) ask(kind, routes float64) error {
	if kind >= routes+offersEach {
		_, err := c.get(layout.Latest, "")
		return err
	} else if kind >= routes {
		_, err := c.get(layout.Bulletin, "Range: "+offerRange+"\r\n")
		return err
	}
	n := rand.IntN(c.Items)
	if rand.Float64() > coldShare {
		n = int(math.Pow(1000, rand.Float64())) % c.Items
	}
	q := proof.Question{Kind: proof.Read, Item: c.Content.ID(n)}
	data, err := c.get(layout.Route+"?"+q.String(), "")
	if err != nil {
		return err
	}
	return c.check(data, q, c.Content.Size(n))
}

func (c *crowd) check(data []byte, q proof.Question, size uint64) error {
	route, err := proof.DecodeRoute(data)
	if err != nil {
		return err
	}
	head, err := verdict.DecodeHead(route.Head)
	if err != nil {
		return err
	}
	if a, err := (proof.Verifier{Header: &head.Header}).Verify(q, route.Proof); err != nil || a.Item == nil || a.Item.Size != size || len(route.Suspensions) == 0 {
		return fmt.Errorf("a wrong answer to %s: %w", q, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if head.Epoch > c.epoch {
		c.report()
		c.epoch, c.rushed = head.Epoch, time.Now()
	}
	return nil
}

func (c *crowd) get(path, headers string) ([]byte, error) {
	dialer := net.Dialer{Deadline: time.Now().Add(requestTime), LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1+rand.N[byte](250), rand.N[byte](255), 1)}}
	conn, err := dialer.Dial("tcp", c.address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	_ = conn.SetDeadline(dialer.Deadline) // it is open
	if _, err := fmt.Fprintf(conn, "GET /%s HTTP/1.1\r\nHost: %s\r\nUser-Agent: auditmesh\r\n%s\r\n", path, c.address, headers); err != nil {
		return nil, err
	}
	answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	if answer.StatusCode/100 != 2 {
		return nil, fmt.Errorf("%s: %s", path, answer.Status)
	}
	return io.ReadAll(answer.Body)
}

func (c *crowd) note(began time.Time, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil {
		c.millis = append(c.millis, max(time.Since(began).Seconds()*1000, 0))
	} else if c.failed++; c.failed == 1 {
		fmt.Println("clients:", err)
	}
}

// report prints how requests have fared since the last verdict.
func (c *crowd) report() {
	if c.epoch > 0 {
		slices.Sort(c.millis)
		fmt.Printf("clients, under verdict %d: %d requests, median %.1f ms, 99%% %.1f ms; %d failed, %d not made\n",
			c.epoch, len(c.millis), record.Percentile(c.millis, 50), record.Percentile(c.millis, 99), c.failed, c.shed)
	}
	c.millis, c.failed, c.shed = nil, 0, 0
}

// saveBulletin gives the subject a bulletin to serve, since the chorus signs none.
func saveBulletin(w *world.World, g *mesh.Genesis) error {
	var entries []bulletin.Entry
	for p := 0; p < w.Founders; p += 1 / suspendedShare {
		entries = append(entries, bulletin.Entry{Provider: mesh.ProviderID(p), Reason: bulletin.Down})
	}
	b := bulletin.Bulletin{List: bulletin.NewList(entries)}
	b.Head.Header = bulletin.Header{
		Serial: bulletin.Serial{Epoch: g.Schedule.First - 1, Millis: uint64(time.Now().UnixMilli())}, Charter: g.Charter.Hash(), List: b.List.Commitment(),
	}
	digest, shares := b.Head.Digest(g.ID()), map[int]keys.BLSSignature{}
	for seat, a := range g.Charter.Roster {
		_, secret := meshtest.Auditor(a.ID)
		shares[seat] = secret.SignBLS(digest)
	}
	var err error
	if b.Head.Aggregate, err = verdict.NewPanel(g.ID(), g.Charter.Roster).Aggregate(shares); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(runDir(), "data", "bulletin"), b.Encode(), 0o644)
}
