//go:build e2e

package bench

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/publish/serve"
)

const (
	publishedVariable = "BENCH_PUBLISHED"
	catalogVariable   = "BENCH_CATALOG"
	// profileVariable names a folder for profiles of the server of proofs.
	profileVariable = "BENCH_PROFILE"
	// serverVariable names a rival program to time in place of servePublished.
	serverVariable = "BENCH_SERVER"
)

// servePublished is an auditor's read-only API in a process of its own, so that
// nothing else is counted. It ends when its input does.
func servePublished(root string) {
	if dir := os.Getenv(profileVariable); dir != "" {
		must(0, pprof.StartCPUProfile(must(os.Create(filepath.Join(dir, fmt.Sprint(time.Now().UnixMilli(), ".prof"))))))
		defer pprof.StopCPUProfile()
	}
	mux, listener := http.NewServeMux(), must(net.Listen("tcp", "127.0.0.1:0"))
	genesis := must(mesh.LoadGenesis(filepath.Join(root, layout.Genesis)))
	serve.Routes(mux, must(publish.Open(root, genesis, 0)), must(catalog.Open(os.Getenv(catalogVariable))))
	go func() { panic(http.Serve(listener, mux)) }()
	fmt.Println(listener.Addr())
	_, _ = io.Copy(io.Discard, os.Stdin)
}

// serve starts the server on one core. Stop ends it and returns the processor time it used.
func (h *history) serve() (addr string, stop func() time.Duration) {
	cmd := exec.Command(cmp.Or(os.Getenv(serverVariable), os.Args[0]))
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", publishedVariable+"="+h.Root, catalogVariable+"="+h.Dir)
	in, out := must(cmd.StdinPipe()), must(cmd.StdoutPipe())
	must(0, cmd.Start())
	must(fmt.Fscanln(out, &addr))
	return addr, func() time.Duration {
		must(0, in.Close())
		must(0, cmd.Wait())
		return cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	}
}

// query is a question with a test of its answer.
type query struct {
	proof.Question
	right func(*proof.Answer) bool
}

func (h *history) rowQuery(p int) query {
	return query{proof.Question{Kind: proof.Provider, Provider: mesh.ProviderID(p)},
		func(a *proof.Answer) bool { return a.Provider != nil && a.Provider.Name == h.rows[p].Name }}
}

func itemQuery(it catalog.Item) query {
	return query{proof.Question{Kind: proof.Item, Item: it.ID}, func(a *proof.Answer) bool { return sameItem(a.Item, it) }}
}

func (h *history) serveProofs() {
	coldItem := func() query { return itemQuery(h.anyItem()) }
	h.load("a hot row", usualEpoch, func() query { return h.rowQuery(7) })
	h.load("cold rows", usualEpoch, func() query { return h.rowQuery(rand.N(len(h.rows))) })
	h.load("a hot item", usualEpoch, func() query { return itemQuery(h.items[0]) })
	h.load("cold items", usualEpoch, coldItem)
	h.load("cold items, with many copies in doubt", damagedEpoch, coldItem)
}

type exchange struct {
	query
	took  time.Duration
	proof []byte
}

// load asks over 16 connections, each waiting for its last answer. It verifies
// every proof afterwards, so that the server is kept busy.
func (h *history) load(name string, epoch mesh.Epoch, next func() query) {
	h.loadWith(name, epoch, sized(200, 6000), next)
}

// loadWith is load with so many questions on each connection.
func (h *history) loadWith(name string, epoch mesh.Epoch, each int, next func() query) {
	exchanges := make([]exchange, 16*each)
	inShares := func(work func([]exchange)) {
		var running sync.WaitGroup
		for share := range slices.Chunk(exchanges, len(exchanges)/16) {
			running.Go(func() { work(share) })
		}
		running.Wait()
	}
	addr, stop := h.serve()
	inShares(func(share []exchange) {
		conn := must(net.Dial("tcp", addr))
		defer conn.Close()
		answers := bufio.NewReaderSize(conn, 16<<10)
		for i := range share {
			q, began := next(), time.Now()
			must(fmt.Fprintf(conn, "GET /%s?%s HTTP/1.1\r\nHost: x\r\n\r\n", layout.Proof(epoch), q.Question))
			data := must(io.ReadAll(must(http.ReadResponse(answers, nil)).Body)) //nolint:bodyclose // read to its end
			share[i] = exchange{q, time.Since(began), data}
		}
	})
	cpu := stop()
	verifier := proof.Verifier{Header: &must(h.Published.Table(epoch)).Header}
	inShares(func(share []exchange) {
		for _, e := range share {
			if answer, err := verifier.Verify(e.Question, e.proof); err != nil || !e.right(answer) {
				h.Errorf("the proof of %v is wrong: %v", e.Question, err)
				return
			}
		}
	})
	slices.SortFunc(exchanges, func(a, b exchange) int { return int(a.took - b.took) })
	largest := slices.MaxFunc(exchanges, func(a, b exchange) int { return len(a.proof) - len(b.proof) })
	row("proofs of "+name, "%.0f a CPU second, slowest 1%% %v, at most %d bytes",
		float64(len(exchanges))/cpu.Seconds(), rounded(exchanges[len(exchanges)*99/100].took), len(largest.proof))
}
