//go:build linux

// Command connections compares ways to make one verified challenge on a new
// connection: the product's bare socket, the same over net.Dialer, and net/http's
// Transport. It needs Linux.
//
//	go run ./connections -client bare|dialer|transport [-silent]
//
// The provider is the real daemon in a child process, so the figures are the
// client's alone. With -silent it never answers, and the figure is memory.
package main

import (
	"bufio"
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/provider"
)

var (
	client = flag.String("client", "bare", "bare, dialer or transport")
	silent = flag.Bool("silent", false, "measure memory while 5,000 challenges wait")
	child  = flag.Bool("child", false, "be the provider")
	count  = flag.Int("n", 20_000, "challenges")

	data = bytes.Repeat([]byte("0123456789abcdef"), 1<<20)
	id   = content.ID(data)
	size = uint64(len(data))
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	if flag.Parse(); *child {
		serve()
		return
	}
	server := exec.Command(os.Args[0], "-child", fmt.Sprint("-silent=", *silent))
	leash, out := must(server.StdinPipe()), must(server.StdoutPipe())
	must(0, server.Start())
	url := strings.TrimSpace(must(bufio.NewReader(out).ReadString('\n')))
	runtime.GOMAXPROCS(1)
	challenge := map[string]func(string) func(content.Range) error{"bare": bare, "dialer": dialed, "transport": transport}[*client](url)
	if *silent {
		measureMemory(challenge)
	} else {
		measureRate(challenge, url)
	}
	must(0, leash.Close())
	must(0, server.Wait())
	if !*silent {
		fmt.Printf("provider: %v CPU each\n", (server.ProcessState.UserTime()+server.ProcessState.SystemTime())/time.Duration(*count))
	}
}

func serve() {
	runtime.GOMAXPROCS(3)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	dir := must(os.MkdirTemp("", "connections"))
	defer os.RemoveAll(dir)
	store := must(provider.OpenFolder(dir))
	must(0, provider.Put(context.Background(), store, id, size, bytes.NewReader(data)))
	go func() {
		for held := []net.Conn{}; *silent; {
			held = append(held, must(listener.Accept()))
		}
		must(0, provider.NewServer(provider.Config{Store: store}).Serve(context.Background(), listener, nil))
	}()
	fmt.Printf("http://%v\n", listener.Addr())
	must(io.Copy(io.Discard, os.Stdin))
}

func randomRange() content.Range {
	return content.Range{Offset: rand.Uint64N(size/1024-4) * 1024, Length: (1 + rand.Uint64N(4)) * 1024}
}

func cpu() time.Duration {
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measureRate(challenge func(content.Range) error, url string) {
	var started atomic.Int64
	var workers sync.WaitGroup
	before := cpu()
	for range 32 {
		workers.Go(func() {
			for started.Add(1) <= int64(*count) {
				must(0, challenge(randomRange()))
			}
		})
	}
	workers.Wait()
	each := (cpu() - before) / time.Duration(*count)
	port := must(net.LookupPort("tcp", url[strings.LastIndex(url, ":")+1:]))
	sockets := must(os.ReadFile("/proc/net/tcp"))
	fmt.Printf("%s: %v CPU each, %d a second a core, %d of our ports in TIME_WAIT; ",
		*client, each, time.Second/each, bytes.Count(sockets, fmt.Appendf(nil, ":%04X 06 ", port)))
}

func measureMemory(challenge func(content.Range) error) {
	const pending = 5000
	inUse := func() uint64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return m.HeapInuse + m.StackInuse
	}
	before := inUse()
	for range pending {
		go func() { _ = challenge(randomRange()) }()
	}
	time.Sleep(3 * time.Second)
	fmt.Printf("%s: %d bytes for each waiting challenge\n", *client, (inUse()-before)/pending)
}

func bare(url string) func(content.Range) error {
	return challenger(url, fetch.Config{Allow: fetch.Loopback})
}

func dialed(url string) func(content.Range) error {
	return challenger(url, fetch.Config{Allow: fetch.Loopback, Dial: dialer.DialContext})
}

func challenger(url string, config fetch.Config) func(content.Range) error {
	f := fetch.New(config)
	return func(r content.Range) error {
		_, _, err := f.Challenge(context.Background(), fetch.Source{URL: url}, id, size, r.Offset, r.Length)
		return err
	}
}

func transport(url string) func(content.Range) error {
	c := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{
		DisableKeepAlives: true, DisableCompression: true, DialContext: (&net.Dialer{KeepAlive: -1}).DialContext}}
	return func(r content.Range) error {
		resp, err := c.Get(string(content.AppendRead([]byte(url), id, r)))
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		return content.ReadSlice(new(bytes.Buffer), resp.Body, id, size, r)
	}
}
