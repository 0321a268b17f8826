package farm_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/lab/farm"
	"github.com/auditmesh/auditmesh/internal/lab/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

const conduct = `
auditors: 4
providers: 6
items: 200
epoch: 1h
farms: 1
provider_groups: {slow: 1, silent: 1, rude: 1, empty: 1, parrot: 1}
acts:
  - {do: slow, providers: slow, by: 20ms}
  - {do: drop, providers: silent}
  - {do: drop, providers: rude, how: reset}
  - {do: drop, providers: empty, how: missing}
  - {do: replay, providers: parrot}
`

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// start returns the world of a running farm, and its largest item.
func start(t *testing.T) (w *world.World, largest int) {
	s, err := scenario.Parse([]byte(conduct))
	check(t, err)
	free, err := net.Listen("tcp", "127.0.77.1:0")
	check(t, err)
	check(t, free.Close())
	w = world.New(s, world.Hosts{Providers: []string{"127.0.77.1"}, Port: free.Addr().(*net.TCPAddr).Port}, time.Now())
	log, err := record.Open(t.TempDir(), "farm")
	check(t, err)
	g := meshtest.New(4).Genesis
	g.Charter.Params.AnswerMillis = 600_000
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- farm.Run(ctx, w, g, 0, "", log) }()
	t.Cleanup(func() { stop(); check(t, <-done) })
	for ; len(done) == 0; time.Sleep(time.Millisecond) {
		if conn, err := net.Dial("tcp", w.Farm(0).String()); err == nil {
			check(t, conn.Close())
			break
		}
	}
	for n := range w.Items {
		if w.Content.Size(n) > w.Content.Size(largest) {
			largest = n
		}
	}
	return w, largest
}

func TestProvidersActAsTheScenarioSays(t *testing.T) {
	w, n := start(t)
	want := map[string]mesh.Outcome{
		scenario.Rest: mesh.Pass, "slow": mesh.Pass, "silent": mesh.NoAnswer, "rude": mesh.NoAnswer, "empty": mesh.BadData, "parrot": mesh.BadData,
	}
	for p := range mesh.ProviderID(w.Providers) {
		config, group := fetch.Config{Allow: fetch.Loopback, Timeout: 10 * time.Minute}, w.ProviderGroup(p)
		if group == "silent" {
			config.Timeout = 100 * time.Millisecond
		}
		for _, length := range []uint64{1024, w.Content.Size(n)} {
			var got bytes.Buffer
			_, err := fetch.New(config).Read(t.Context(), &got, fetch.Source{URL: w.ProviderURL(p)}, w.Content.ID(n), w.Content.Size(n), 0, length)
			if fetch.OutcomeOf(err) != want[group] || err == nil && !bytes.Equal(got.Bytes(), w.Content.Bytes(n)[:length]) {
				t.Errorf("%d bytes from %s: got %d, and %v", length, group, got.Len(), err)
			}
		}
	}
}

func TestARequestMayComeInPieces(t *testing.T) {
	w, n := start(t)
	p := mesh.ProviderID(0)
	for w.ProviderGroup(p) != scenario.Rest {
		p++
	}
	conn, err := net.Dial("tcp", w.Farm(0).String())
	check(t, err)
	defer conn.Close()
	r := content.Range{Offset: 2048, Length: 1024}
	_, err = fmt.Fprintf(conn, "GET /%d%s HTTP/1.1\r\n", p, content.AppendRead(nil, w.Content.ID(n), r))
	check(t, err)
	time.Sleep(50 * time.Millisecond)
	_, err = io.WriteString(conn, "Host: farm\r\n\r\n")
	check(t, err)
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	check(t, err)
	defer resp.Body.Close()
	check(t, content.ReadSlice(io.Discard, resp.Body, w.Content.ID(n), w.Content.Size(n), r))
}
