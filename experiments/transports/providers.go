//go:build linux

package main

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/datagram"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// delay holds up a dead provider until its caller leaves, and a slow one for a second.
func delay(ctx context.Context, p int) {
	if dead(p) {
		<-ctx.Done()
	} else if slow(p) {
		wait.Until(ctx, time.Now().Add(time.Second))
	}
}

type laggard struct {
	*provider.Server
	number int
}

func (laggard) AppendChunkProof(dst []byte, _ mesh.ItemID, _ uint64) ([]byte, error) {
	return dst, content.ErrWouldBlock
}

func (l laggard) AwaitChunkProof(ctx context.Context, dst []byte, id mesh.ItemID, chunk uint64) ([]byte, error) {
	delay(ctx, l.number)
	return l.Server.AwaitChunkProof(ctx, dst, id, chunk)
}

// serve answers until its input ends, and prints its processor time for each line of that.
func serve() {
	stored := map[mesh.ItemID]content.Item{}
	for n := range items {
		stored[collection.ID(n)] = collection.Stored(n)
	}
	daemon := provider.NewServer(provider.Config{Store: provider.Lent(func(id mesh.ItemID) (content.Item, error) { return stored[id], nil })})

	socket, err := datagram.Listen(context.Background(), near+port)
	check(err)
	datagrams := &datagram.Server{MaxWaiting: 1 << 16, Patience: 2 * patience, Store: func(base []byte) datagram.Store {
		if p, _ := strconv.Atoi(string(base[1:])); dead(p) || slow(p) {
			return laggard{daemon, p}
		}
		return daemon
	}}
	go func() { check(datagrams.Serve(context.Background(), socket)) }()

	listener, err := net.Listen("tcp", near+port)
	check(err)
	go func() {
		check(http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { //nolint:gosec // kept connections must not time out
			name, _, _ := strings.Cut(r.URL.Path[1:], "/")
			p, _ := strconv.Atoi(name)
			delay(r.Context(), p)
			r.URL.Path = r.URL.Path[1+len(name):]
			daemon.ServeHTTP(w, r)
		})))
	}()
	fmt.Println(0)
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		fmt.Println(int64(processorTime()))
	}
}
