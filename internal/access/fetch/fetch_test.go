package fetch_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// item is served under /base both as a daemon and as a stock server would.
type item struct {
	id         mesh.ItemID
	size       uint64
	data, tree []byte
}

func newItem(size int) item {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	id, tree := content.TreeOf(data)
	return item{id, uint64(size), data, tree}
}

func (it item) slice(r content.Range) []byte {
	var slice bytes.Buffer
	_ = content.Item{Size: it.size, Data: bytes.NewReader(it.data), Tree: bytes.NewReader(it.tree)}.WriteSlice(&slice, r)
	return slice.Bytes()
}

func (it item) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	path := strings.TrimPrefix(r.URL.Path, "/base")
	switch id, want, _ := content.ParseRead(path, r.URL.RawQuery); {
	case path == "/"+content.ItemPath(it.id):
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(it.data))
	case path == "/"+content.TreePath(it.id):
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(it.tree))
	case id == it.id:
		_, _ = w.Write(it.slice(want)) // chunked when long
	default:
		http.NotFound(w, r)
	}
}

func serve(t testing.TB, h http.Handler) string {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server.URL + "/base/"
}

func patient() fetch.Config { return fetch.Config{Allow: fetch.Loopback, Timeout: 10 * time.Minute} }

func TestReadsReturnTheItemsBytes(t *testing.T) {
	f := fetch.New(patient())
	for _, size := range []int{0, 1, content.GroupSize, content.GroupSize + 1, content.MaxRead + 70_000} {
		it := newItem(size)
		url := serve(t, it)
		for _, from := range []fetch.Source{{URL: url}, {URL: url, Stock: true}} {
			offset := it.size * 2 / 3
			length := min(it.size-offset, 4096)
			got, outcome, err := f.Challenge(t.Context(), from, it.id, it.size, offset, length)
			if outcome != mesh.Pass || !bytes.Equal(got, it.data[offset:][:length]) {
				t.Errorf("challenging %d bytes at %+v: %v, %v", size, from, outcome, err)
			}
			var whole bytes.Buffer
			offset = min(it.size, 5)
			if n, err := f.Read(t.Context(), &whole, from, it.id, it.size, offset, it.size-offset); err != nil ||
				n != it.size-offset || !bytes.Equal(whole.Bytes(), it.data[offset:]) {
				t.Errorf("reading %d bytes at %+v: %d, %v", size, from, n, err)
			}
		}
	}
	if received, sent := f.Traffic(); received < 2*content.MaxRead || sent == 0 || sent > 1<<16 {
		t.Errorf("counted %d bytes in and %d out", received, sent)
	}
}

// A short read across a multiple of MaxRead is two requests. If the second is refused, it is asked for again in whole groups.
func TestAShortReadThatIsAskedForAgainGivesEachByteOnce(t *testing.T) {
	it := newItem(content.MaxRead + 70_000)
	for status, text := range map[int]string{http.StatusGone: content.DamagedText, http.StatusNotFound: content.MissingText} {
		from := fetch.Source{URL: serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, want, _ := content.ParseRead(strings.TrimPrefix(r.URL.Path, "/base"), r.URL.RawQuery); want.Offset == content.MaxRead && !want.Grouped {
				http.Error(w, text, status)
				return
			}
			it.ServeHTTP(w, r)
		}))}
		var got bytes.Buffer
		const offset, length = content.MaxRead - 3000, 5000
		n, err := fetch.New(patient()).Read(t.Context(), &got, from, it.id, it.size, offset, length)
		if err != nil || n != length || !bytes.Equal(got.Bytes(), it.data[offset:][:length]) {
			t.Errorf("after status %d, a read of %d bytes gave %d, and the error %v", status, length, got.Len(), err)
		}
	}
}

func TestTLSAndServersThatCloseAfterEachAnswer(t *testing.T) {
	it := newItem(3 << 20)
	server := httptest.NewUnstartedServer(it)
	server.Config.SetKeepAlivesEnabled(false)
	server.StartTLS()
	defer server.Close()
	config := patient()
	from := fetch.Source{URL: server.URL + "/base", Stock: true}
	if _, outcome, _ := fetch.New(config).Challenge(t.Context(), from, it.id, it.size, 0, 10); outcome != mesh.NoAnswer {
		t.Errorf("an unknown certificate gave %v", outcome)
	}
	config.TLS = server.Client().Transport.(*http.Transport).TLSClientConfig
	if _, outcome, err := fetch.New(config).Challenge(t.Context(), from, it.id, it.size, 2<<20, 10); outcome != mesh.Pass {
		t.Errorf("got %v, %v", outcome, err)
	}
}

func TestAChallengeLooksLikeAnyRead(t *testing.T) {
	it := newItem(50_000)
	seen := make(chan string, 2)
	from := fetch.Source{URL: serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		seen <- fmt.Sprint(r.Method, " ", r.RequestURI, " ", r.Header)
		it.ServeHTTP(w, r)
	}))}
	_, _, err1 := fetch.New(patient()).Challenge(t.Context(), from, it.id, it.size, 1024, 2048)
	_, err2 := fetch.New(patient()).Read(t.Context(), io.Discard, from, it.id, it.size, 1024, 2048)
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	want := fmt.Sprintf("GET /base/v1/slices/%v?offset=1024&length=2048 map[User-Agent:[auditmesh]]", it.id)
	if a, b := <-seen, <-seen; a != want || b != want {
		t.Errorf("the provider saw %q and %q", a, b)
	}
}

// scripted is a connection that gives a prepared answer.
type scripted struct {
	net.Conn
	answer io.Reader
}

func (s scripted) Read(p []byte) (int, error) { return s.answer.Read(p) }
func (scripted) Write(p []byte) (int, error)  { return len(p), nil }
func (scripted) Close() error                 { return nil }
func (scripted) SetDeadline(time.Time) error  { return nil }

// nowhere is only ever given to fake dialers.
var nowhere = fetch.Source{URL: "http://203.0.113.1"}

func answering(answer io.Reader) *fetch.Fetcher {
	config := patient()
	config.Dial = func(context.Context, string, string) (net.Conn, error) { return scripted{answer: answer}, nil }
	return fetch.New(config)
}

type endless string

func (e endless) Read(p []byte) (int, error) { return copy(p, e), nil }

func TestOutcomes(t *testing.T) {
	it := newItem(50_000)
	slice := string(it.slice(content.Range{Offset: 2048, Length: 1024}))
	short := newItem(9000).slice(content.Range{Offset: 2048, Length: 1024})
	ok := fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n", len(slice))
	for name, c := range map[string]struct {
		answer string
		then   endless
		want   mesh.Outcome
	}{
		"right":            {ok + slice, "", mesh.Pass},
		"early hints":      {"HTTP/1.1 103 Early Hints\r\n\r\n" + ok + slice, "", mesh.Pass},
		"endless tail":     {"HTTP/1.1 200 OK\r\n\r\n" + slice, "x", mesh.Pass},
		"wrong byte":       {ok + slice[:len(slice)-1] + "?", "", mesh.BadData},
		"replayed":         {ok + string(it.slice(content.Range{Offset: 4096, Length: 1024})), "", mesh.BadData},
		"shortened copy":   {fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(short), short), "", mesh.BadData},
		"short page":       {"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nhi", "", mesh.NoAnswer},
		"maintenance page": {"HTTP/1.1 200 OK\r\nContent-Length: 20\r\n\r\n<p>Back at noon.</p>", "", mesh.NoAnswer},
		"unsized page":     {"HTTP/1.1 200 OK\r\n\r\n<p>Back at noon.</p>", " ", mesh.NoAnswer},
		"not found":        {"HTTP/1.1 404 Not Found\r\n" + content.MissingHeader + ": " + it.id.String() + "\r\n\r\n", "x", mesh.BadData},
		"a tunnel's 404":   {"HTTP/1.1 404 Not Found\r\n\r\n", "x", mesh.NoAnswer},
		"a proxy's 410":    {"HTTP/1.1 410 Gone\r\n\r\n", "", mesh.NoAnswer},
		"another's 404":    {"HTTP/1.1 404 Not Found\r\n" + content.MissingHeader + ": " + mesh.ItemID{1}.String() + "\r\n\r\n", "", mesh.NoAnswer},
		"closed":           {"", "", mesh.NoAnswer},
		"cut short":        {ok + slice[:500], "", mesh.NoAnswer},
		"overloaded":       {"HTTP/1.1 503 Busy\r\n\r\n", "", mesh.NoAnswer},
		"redirect":         {"HTTP/1.1 302 Found\r\nLocation: /other\r\n\r\n" + ok + slice, "", mesh.NoAnswer},
		"not HTTP":         {"too many open files\r\n\r\n", "", mesh.NoAnswer},
		"endless header":   {"HTTP/1.1 200 OK\r\n", "A: b\r\n", mesh.NoAnswer},
		"endless hints":    {"", "HTTP/1.1 103 Early Hints\r\n\r\n", mesh.NoAnswer},
		"endless framings": {"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1;", "x", mesh.NoAnswer},
	} {
		var answer io.Reader = strings.NewReader(c.answer)
		if c.then != "" {
			answer = io.MultiReader(answer, c.then)
		}
		if _, got, err := answering(answer).Challenge(t.Context(), nowhere, it.id, it.size, 2048, 1024); got != c.want {
			t.Errorf("%s: got %v (%v), want %v", name, got, err, c.want)
		}
	}
}

func TestOwnTroubleIsNeverTheProvidersFault(t *testing.T) {
	for cause, want := range map[error]mesh.Outcome{
		syscall.EMFILE: mesh.NotAsked, syscall.EADDRNOTAVAIL: mesh.NotAsked, syscall.ENOBUFS: mesh.NotAsked,
		&net.DNSError{Err: "dial udp: socket: " + syscall.EMFILE.Error()}: mesh.NotAsked,
		&net.DNSError{Err: "no such host", IsNotFound: true}:              mesh.NoAnswer,
		syscall.EPERM: mesh.NotAsked, syscall.EACCES: mesh.NotAsked,
		syscall.ECONNREFUSED: mesh.NoAnswer, syscall.EHOSTUNREACH: mesh.NoAnswer, os.ErrDeadlineExceeded: mesh.NoAnswer,
	} {
		config := patient()
		config.Dial = func(context.Context, string, string) (net.Conn, error) {
			return nil, &net.OpError{Op: "dial", Err: cause}
		}
		if _, got, _ := fetch.New(config).Challenge(t.Context(), nowhere, mesh.ItemID{}, 9, 0, 9); got != want {
			t.Errorf("%v gave %v, want %v", cause, got, want)
		}
	}
	it := newItem(100)
	closed, full := io.Pipe()
	_ = closed.CloseWithError(content.ErrMismatch)
	if _, err := fetch.New(patient()).Read(t.Context(), full, fetch.Source{URL: serve(t, it)}, it.id, it.size, 0, 1); fetch.OutcomeOf(err) != mesh.NotAsked {
		t.Errorf("a failing writer gave %v", err)
	}
}

func TestSilenceEndsAsNoAnswerOrOwnTrouble(t *testing.T) {
	arrived := make(chan struct{}, 1)
	from := fetch.Source{URL: serve(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		arrived <- struct{}{}
		<-r.Context().Done()
	}))}
	config := patient()
	f := fetch.New(config)
	ctx, cancel := context.WithCancel(t.Context())
	var waiting sync.WaitGroup
	waiting.Go(func() {
		if _, got, err := f.Challenge(ctx, from, mesh.ItemID{}, 9, 0, 9); got != mesh.NotAsked {
			t.Errorf("a cancelled challenge gave %v, %v", got, err)
		}
	})
	<-arrived
	cancel()
	waiting.Wait()

	config.Timeout = 50 * time.Millisecond
	if _, err := fetch.New(config).Read(t.Context(), io.Discard, from, mesh.ItemID{}, 9, 0, 9); fetch.OutcomeOf(err) != mesh.NoAnswer {
		t.Errorf("silence gave %v", err)
	}
}

func TestAReadStopsAtDamageAndSaysHowFarItGot(t *testing.T) {
	it := newItem(1 << 20)
	want := bytes.Clone(it.data[:10*content.GroupSize])
	it.data[len(want)+5] ^= 1
	for _, stock := range []bool{false, true} {
		var got bytes.Buffer
		n, err := fetch.New(patient()).Read(t.Context(), &got, fetch.Source{URL: serve(t, it), Stock: stock}, it.id, it.size, 0, it.size)
		if fetch.OutcomeOf(err) != mesh.BadData || n != uint64(len(want)) || !bytes.Equal(got.Bytes(), want) {
			t.Errorf("wrote %d bytes, then %v", n, err)
		}
	}
}

func TestChallengesComeFromTheSourceAddresses(t *testing.T) {
	it := newItem(100)
	var last atomic.Value
	from := fetch.Source{URL: serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		last.Store(r.RemoteAddr)
		it.ServeHTTP(w, r)
	}))}
	config := patient()
	config.Sources = []netip.Addr{netip.IPv6Loopback()}
	if _, got, _ := fetch.New(config).Challenge(t.Context(), from, it.id, it.size, 0, 1); got != mesh.NotAsked {
		t.Errorf("with no usable source, got %v", got)
	}
	config.Sources = append(config.Sources, netip.MustParseAddr("127.0.0.9"))
	if _, _, err := fetch.New(config).Challenge(t.Context(), from, it.id, it.size, 0, 1); errors.Is(err, syscall.EADDRNOTAVAIL) {
		t.Skip("this system has only one loopback address")
	} else if err != nil || !strings.HasPrefix(last.Load().(string), "127.0.0.9:") {
		t.Errorf("came from %v: %v", last.Load(), err)
	}
}

func FuzzNoAnswerPassesWithWrongBytesOrExcusesTheProvider(f *testing.F) {
	it := newItem(40_000)
	f.Add("HTTP/1.1 200 OK\r\n\r\n"+string(it.slice(content.Range{Offset: 7, Length: 9})), false)
	f.Add("HTTP/1.1 206 OK\r\nContent-Length: 96\r\n\r\n"+string(it.tree[16:])+"HTTP/1.1 206 OK\r\n\r\n"+string(it.data), true)
	f.Fuzz(func(t *testing.T, answer string, stock bool) {
		got, outcome, err := answering(strings.NewReader(answer)).Challenge(t.Context(), fetch.Source{URL: nowhere.URL, Stock: stock}, it.id, it.size, 7, 9)
		if outcome == mesh.NotAsked || outcome == mesh.Pass && !bytes.Equal(got, it.data[7:16]) {
			t.Fatalf("%v, %v", outcome, err)
		}
	})
}

// HTTP lets a server compress an answer unless the request says otherwise.
func TestAStockServerIsToldNotToCompress(t *testing.T) {
	it := newItem(50_000)
	from := fetch.Source{Stock: true, URL: serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Accept-Encoding") != "identity" {
			t.Errorf("%s was asked for with %v", r.URL.Path, r.Header)
		}
		it.ServeHTTP(w, r)
	}))}
	if _, err := fetch.New(patient()).Read(t.Context(), io.Discard, from, it.id, it.size, 20_000, 10); err != nil {
		t.Error(err)
	}
}
