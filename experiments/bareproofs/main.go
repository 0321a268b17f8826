// Bareproofs serves the product's proofs from a loop on a bare socket, to show
// what net/http's server costs. It is no web server: it trusts its callers,
// has no limits, and reads only the first line of a request.
//
// The benchmark runs it in place of its own server:
//
//	go build -o bare ./bareproofs
//	BENCH_SERVER=$PWD/bare go test -C .. -tags e2e ./bench -run Verdicts -large -v
package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/publish/serve"
)

func main() {
	root, mux := os.Getenv("BENCH_PUBLISHED"), http.NewServeMux()
	genesis := must(mesh.LoadGenesis(filepath.Join(root, layout.Genesis)))
	serve.Routes(mux, must(publish.Open(root, genesis, 0)), must(catalog.Open(os.Getenv("BENCH_CATALOG"))))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		for {
			go converse(must(listener.Accept()), mux)
		}
	}()
	fmt.Println(listener.Addr())
	_, _ = io.Copy(io.Discard, os.Stdin)
}

func converse(conn net.Conn, handler http.Handler) {
	defer conn.Close()
	in, out := bufio.NewReader(conn), &answer{Writer: bufio.NewWriterSize(conn, 8<<10), header: http.Header{}}
	request := &http.Request{Method: http.MethodGet, URL: new(url.URL)}
	for {
		line, err := in.ReadSlice('\n')
		if err != nil {
			return
		}
		path, query, _ := bytes.Cut(bytes.Fields(line)[1], []byte("?"))
		request.URL.Path, request.URL.RawQuery = string(path), string(query)
		for len(line) > len("\r\n") {
			line = must(in.ReadSlice('\n'))
		}
		clear(out.header)
		if handler.ServeHTTP(out, request); out.Flush() != nil {
			return
		}
	}
}

// answer takes one write, with status 200.
type answer struct {
	*bufio.Writer
	header http.Header
}

func (a *answer) Header() http.Header    { return a.header }
func (a *answer) WriteHeader(status int) { log.Fatal("a proof was refused with status ", status) }

func (a *answer) Write(body []byte) (int, error) {
	_, _ = a.WriteString("HTTP/1.1 200 OK\r\n") // the last write reports any error
	for name, values := range a.header {
		for _, part := range []string{name, ": ", values[0], "\r\n"} {
			_, _ = a.WriteString(part)
		}
	}
	_, _ = a.WriteString("\r\n")
	return a.Writer.Write(body)
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}
