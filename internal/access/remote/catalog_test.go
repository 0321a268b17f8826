package remote

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// paced is a file that arrives as slowly as a drip.
type paced struct {
	drip
	file io.Reader
}

func (p paced) Read(buf []byte) (int, error) {
	n, err := p.drip.Read(buf)
	if err != nil {
		return 0, err
	}
	return p.file.Read(buf[:n])
}

// catalogTime returns how long a catalog takes to come from servers of the
// given speeds, in bytes a second, and how long it would from the first alone.
func catalogTime(t *testing.T, m *catalogtest.Mesh, servers int, rate func(server int) int) (took, first time.Duration) {
	path, _ := m.Store.ChangeFile(1)
	change, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	bubble.Test(t, func(t *testing.T) {
		p := poolOf(servers, func(r *http.Request) (*http.Response, error) {
			server, _ := strconv.Atoi(r.URL.Host)
			body := paced{drip{r.Context(), rate(server)}, bytes.NewReader(change)}
			return &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Body: io.NopCloser(body)}, nil
		})
		store, err := catalog.Open(t.TempDir())
		began := time.Now()
		if err == nil {
			err = p.Catalog(t.Context(), store, m.Genesis.Catalog, nil)
		}
		if took = time.Since(began); err != nil {
			t.Error(err)
		}
	})
	return took, time.Duration(len(change)/rate(0)) * time.Second
}

func TestServersThatDripCannotHoldUpTheCatalog(t *testing.T) {
	const crawl = minBytes / 5 // just too fast to count as stalled
	m := catalogtest.New(t, 4, catalogtest.Providers(3), catalogtest.Items(150_000, 3, 3))
	// A liar can earn first place by serving small files well.
	rate := func(server int) int { return map[bool]int{true: crawl, false: 10 << 20}[server < 99] }
	took, dripped := catalogTime(t, m, 300, rate)
	if t.Log("past 99 servers that drip:", took, "of", dripped); took >= dripped {
		t.Errorf("it took %v, no better than the %v of a drip", took, dripped)
	}
	// The order after that is random, and once in 500,000 times it is this bad.
	asked := 0
	took, _ = catalogTime(t, m, 300, func(int) int { asked++; return map[bool]int{true: crawl, false: 10 << 20}[asked <= 13] })
	if t.Log("past 13 in a row:", took); took > dripped/4 {
		t.Errorf("it took %v, where a drip takes %v", took, dripped)
	}
	for _, servers := range []int{1, 2, 300} {
		t.Run(fmt.Sprint("a slow link to ", servers), func(t *testing.T) {
			if took, needed := catalogTime(t, m, servers, func(int) int { return crawl }); took > 3*needed {
				t.Errorf("it took %v, where %v would do", took, needed)
			}
		})
	}
}

func TestACatalogThatNoServerSendsIsGivenUp(t *testing.T) {
	m := catalogtest.New(t, 4, catalogtest.Providers(3), nil)
	bubble.Test(t, func(t *testing.T) {
		p := poolOf(3, func(r *http.Request) (*http.Response, error) {
			<-r.Context().Done()
			return nil, context.Cause(r.Context())
		})
		store, err := catalog.Open(t.TempDir())
		if err == nil {
			err = p.Catalog(t.Context(), store, m.Genesis.Catalog, nil)
		}
		if !errors.Is(err, errStalled) {
			t.Errorf("got %v", err)
		}
	})
}

func TestALongChainComesFromAFarServerInFewRoundTrips(t *testing.T) {
	const changes, roundTrip = 300, 200 * time.Millisecond
	m := catalogtest.New(t, 4, catalogtest.Providers(3), catalogtest.Items(5000, 3, 3))
	for range changes {
		m.SetParams(t, func(p *mesh.Params) { p.CheatEpochs++ })
	}
	files := map[string][]byte{}
	for seq := uint64(1); seq <= m.Version.Ref().Seq; seq++ {
		path, _ := m.Store.ChangeFile(seq)
		files["/"+layout.Change(seq)], _ = os.ReadFile(path)
	}
	bubble.Test(t, func(t *testing.T) {
		p := poolOf(30, func(r *http.Request) (*http.Response, error) {
			if !wait.For(r.Context(), roundTrip) {
				return nil, context.Cause(r.Context())
			}
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(files[r.URL.Path]))}, nil
		})
		began := time.Now()
		store, err := catalog.Open(t.TempDir())
		if err == nil {
			err = p.Catalog(t.Context(), store, m.Version.Ref(), nil)
		}
		if took := time.Since(began); err != nil || took > changes*roundTrip/4 {
			t.Errorf("it took %v, with the error %v", took, err)
		} else {
			t.Log(took)
		}
	})
}
