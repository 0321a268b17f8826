// Flood asks auditors for one proof over and over, on many connections. It is
// the load under which journal/decisions/client-floods.md measures the verdict wait.
//
//	go run ./flood -for 1m http://127.0.0.1:7401/v1/epochs/1/proof?provider=0
package main

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"
)

func main() {
	connections := flag.Int("connections", 1500, "connections to each URL")
	length := flag.Duration("for", time.Minute, "how long to go on")
	flag.Parse()
	var answered atomic.Int64
	for _, arg := range flag.Args() {
		target, err := url.Parse(arg)
		if err != nil {
			log.Fatal(err)
		}
		for range *connections {
			go func() { log.Fatal(ask(target, &answered)) }()
		}
	}
	time.Sleep(*length)
	fmt.Printf("%.0f answers a second\n", float64(answered.Load())/length.Seconds())
}

func ask(target *url.URL, answered *atomic.Int64) error {
	conn, err := net.Dial("tcp", target.Host)
	if err != nil {
		return err
	}
	replies := bufio.NewReader(conn)
	for {
		if _, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", target.RequestURI(), target.Host); err != nil {
			return err
		}
		reply, err := http.ReadResponse(replies, nil)
		if err != nil {
			return err
		}
		_, err = io.Copy(io.Discard, reply.Body)
		if reply.Body.Close(); err != nil || reply.StatusCode != http.StatusOK {
			return fmt.Errorf("status %d: %w", reply.StatusCode, err)
		}
		answered.Add(1)
	}
}
