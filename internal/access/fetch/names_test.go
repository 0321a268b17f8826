package fetch

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// mockNames returns a resolver whose only name server is on loopback. That is
// given the number of each query for an IPv4 address, and ignores it unless ok.
func mockNames(t *testing.T, answer func(query int32) (addr [4]byte, lifetime uint32, ok bool)) *names {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	go func() {
		var queries atomic.Int32
		for buf := make([]byte, 1500); ; {
			n, from, err := server.ReadFrom(buf)
			var m dnsmessage.Message
			if err != nil || m.Unpack(buf[:n]) != nil {
				return
			}
			m.Response, m.RecursionAvailable, m.Additionals = true, true, nil
			if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
				addr, lifetime, ok := answer(queries.Add(1))
				if !ok {
					continue
				}
				m.Answers = []dnsmessage.Resource{{
					Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class, TTL: lifetime}, Body: &dnsmessage.AResource{A: addr},
				}}
			}
			packed, _ := m.Pack()
			_, _ = server.WriteTo(packed, from)
		}
	}()
	n := newNames(Config{Timeout: time.Second})
	n.resolve = nameServers(func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", server.LocalAddr().String())
	})
	return n
}

func TestLostNameQueriesAreRepeatedWithinTheTimeToAnswer(t *testing.T) {
	n := mockNames(t, func(query int32) ([4]byte, uint32, bool) { return [4]byte{203, 0, 113, 1}, 60, query > 2 })
	// Go's resolver alone would repeat the first query after 5 s.
	if addrs, err := n.lookup(t.Context(), "provider.test.", time.Now().Add(4*time.Second)); err != nil || len(addrs) != 1 {
		t.Errorf("got %v, %v", addrs, err)
	}
}

func TestAnAddressIsReusedOnlyWhileItsRecordLives(t *testing.T) {
	for lifetime, reused := range map[uint32]bool{0: false, 600: true} {
		n := mockNames(t, func(query int32) ([4]byte, uint32, bool) { return [4]byte{203, 0, 113, byte(query)}, lifetime, true })
		first, err1 := n.lookup(t.Context(), "provider.test.", time.Now().Add(time.Minute))
		second, err2 := n.lookup(t.Context(), "provider.test.", time.Now().Add(time.Minute))
		if err := errors.Join(err1, err2); err != nil || (first[0] == second[0]) != reused {
			t.Errorf("a lifetime of %d s gave %v, then %v: %v", lifetime, first, second, err)
		}
		if left := time.Until(n.known["provider.test."].until); left > time.Duration(lifetime)*time.Second {
			t.Errorf("a record of %d s is kept for %v", lifetime, left)
		}
	}
}

func TestDeadAddressesLeaveALiveOneMostOfItsTime(t *testing.T) {
	data := []byte("nine byte")
	id, _ := content.TreeOf(data)
	bubble.Test(t, func(t *testing.T) {
		f := New(Config{
			Resolve: func(context.Context, string) (addrs []netip.Addr, _ error) {
				for last := range byte(4) {
					addrs = append(addrs, netip.AddrFrom4([4]byte{203, 0, 113, last}))
				}
				return addrs, nil
			},
			Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
				if address != "203.0.113.3:80" {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				ours, theirs := net.Pipe()
				go func() {
					_, _ = theirs.Read(make([]byte, 1024))
					time.Sleep(4 * time.Second)
					_, _ = theirs.Write(append([]byte("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n"), data...))
				}()
				return ours, nil
			},
		})
		if _, got, err := f.Challenge(t.Context(), Source{URL: "http://name.invalid", Stock: true}, id, 9, 0, 9); got != mesh.Pass {
			t.Errorf("got %v, %v", got, err)
		}
	})
}

func TestAnInternationalizedNameIsSpelledForTheNetwork(t *testing.T) {
	const spelled = "xn--bcher-kva.invalid"
	seen := make(chan string, 2)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { seen <- r.Host + " " + r.UserAgent() }))
	defer server.Close()
	_, port, _ := net.SplitHostPort(server.Listener.Addr().String())
	f := New(Config{Allow: Loopback, Timeout: time.Minute, Resolve: func(_ context.Context, host string) ([]netip.Addr, error) {
		if host != spelled {
			return nil, &net.DNSError{Name: host, IsNotFound: true}
		}
		return []netip.Addr{netip.MustParseAddr("127.0.0.1")}, nil
	}})
	url := "http://Bücher.invalid:" + port
	if _, got, err := f.Challenge(t.Context(), Source{URL: url, Stock: true}, content.ID(nil), 0, 0, 0); got != mesh.Pass {
		t.Fatalf("got %v, %v", got, err)
	}
	resp, err := f.HTTPClient().Get("http://bücher.invalid:" + port)
	if err != nil {
		t.Fatal(err)
	}
	resp.Body.Close()
	if a, b, want := <-seen, <-seen, spelled+":"+port+" "+UserAgent; a != want || b != want {
		t.Errorf("the server saw %q and %q", a, b)
	}
}

func TestAMachineWithNoAuthoritiesSaysSoAndBlamesNoProvider(t *testing.T) {
	if os.Getenv("SSL_CERT_FILE") != os.DevNull { // they are loaded once, so this needs a process of its own
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), "SSL_CERT_FILE="+os.DevNull, "SSL_CERT_DIR="+t.TempDir())
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	config := Config{Allow: Loopback}
	_, got, err := New(config).Challenge(t.Context(), Source{URL: server.URL}, mesh.ItemID{}, 9, 0, 9)
	if got != mesh.NotAsked || !errors.Is(err, errNoAuthorities) || !errors.Is(config.Check(), errNoAuthorities) {
		t.Errorf("got %v, %v; at start, %v", got, err, config.Check())
	}
}

func TestASilentHandshakeIsBegunAgainButARefusedOneIsNot(t *testing.T) {
	for _, c := range []struct {
		silent, dials int32
		took          time.Duration
	}{{0, 1, 0}, {1, 2, 150 * time.Millisecond}, {2, 3, 300 * time.Millisecond}, {3, 3, 600 * time.Millisecond}} {
		bubble.Test(t, func(t *testing.T) {
			var dials atomic.Int32
			f := New(Config{Timeout: 600 * time.Millisecond, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
				if dials.Add(1) <= c.silent {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return nil, syscall.ECONNREFUSED
			}})
			began := time.Now()
			_, got, _ := f.Challenge(t.Context(), Source{URL: "http://203.0.113.1"}, mesh.ItemID{}, 9, 0, 9)
			if took := time.Since(began); got != mesh.NoAnswer || dials.Load() != c.dials || took != c.took {
				t.Errorf("%+v gave %v after %d dials and %v", c, got, dials.Load(), took)
			}
		})
	}
}

// streamNames returns a resolver whose only name server answers over a stream, as over TCP.
// That gives every name an address for ten minutes, and notes the name.
func streamNames(asked *sync.Map) *names {
	n := newNames(Config{Timeout: time.Minute})
	n.resolve = nameServers(func(context.Context, string, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go func() {
			defer theirs.Close()
			buf := make([]byte, 1500)
			size, err := theirs.Read(buf)
			var m dnsmessage.Message
			if err != nil || m.Unpack(buf[2:size]) != nil {
				return
			}
			m.Response, m.RecursionAvailable, m.Additionals = true, true, nil
			q := m.Questions[0]
			if asked.Store(q.Name.String(), true); q.Type == dnsmessage.TypeA {
				m.Answers = []dnsmessage.Resource{{
					Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class, TTL: 600}, Body: &dnsmessage.AResource{A: [4]byte{203, 0, 113, 1}},
				}}
			}
			packed, _ := m.Pack()
			_, _ = theirs.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(packed))), packed...))
		}()
		return ours, nil
	})
	return n
}

func TestAnAnswerOverTCPKeepsItsLifetime(t *testing.T) {
	var asked sync.Map
	n := streamNames(&asked)
	_, err := n.lookup(t.Context(), "provider.test", time.Now().Add(time.Minute))
	if _, exact := asked.Load("provider.test."); err != nil || !exact || time.Until(n.known["provider.test"].until) < 5*time.Minute {
		t.Errorf("got %v, and it is kept until %v", err, n.known["provider.test"].until)
	}
}

func TestANameWithADotIsNeverTriedUnderASearchDomain(t *testing.T) {
	for host, want := range map[string]string{"p.example": "p.example.", "p.example.": "p.example.", "nas": "nas", someV4: someV4, "::ffff:" + someV4: "::ffff:" + someV4} {
		if got := Absolute(host); got != want {
			t.Errorf("%s is looked up as %s", host, got)
		}
	}
}
