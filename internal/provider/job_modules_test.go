package provider

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/job/jobtest"
	"github.com/auditmesh/auditmesh/internal/job/modulecache"
	"github.com/auditmesh/auditmesh/internal/provider/selfcheck"
	"github.com/auditmesh/auditmesh/internal/system/ostest"
)

func (d *daemon) submit(url string, module []byte, item selfcheck.Listed, output io.Writer) error {
	j := job.NewProgram(client.Public().Sign, module, d.Genesis.Charter.Params).On(1, 0, item.ID, item.Size)
	j.OutputBytes = job.DefaultStreamBytes
	_, _, err := job.Caller{HTTP: fetcher.HTTPClient(), Mesh: d.Genesis.ID(), Secret: client}.Submit(d.t.Context(), url, own.Public().Sign, j, module, output)
	return err
}

func TestAModuleIsSentAgainOnlyIfTheDaemonLacksIt(t *testing.T) {
	d, module := start(t, nil), jobtest.Padded(job.WordCount, 100_000)
	item := d.add([]byte("two words\n"))
	var uploads atomic.Int32
	var old atomic.Bool
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > 0 {
			uploads.Add(1)
		} else if old.Load() {
			r = r.Clone(r.Context())
			r.ContentLength = -1 // so the daemon takes the empty body for the module, as earlier releases do
		}
		d.ServeHTTP(w, r)
	}))
	defer front.Close()
	runThree := func(when string, want int32) {
		for range 3 {
			var output strings.Builder
			if err := d.submit(front.URL, module, item, &output); err != nil || output.String() != "1 2 10\n" {
				t.Fatalf("%s: got %q, %v", when, &output, err)
			}
		}
		if got := uploads.Swap(0); got != want {
			t.Errorf("%s, the module was sent %d times", when, got)
		}
	}
	runThree("at first", 1)
	runThree("later", 0)
	d.modules.Add(modulecache.Key{}, make([]byte, modulecache.MaxBytes))
	runThree("after its eviction", 1)
	old.Store(true)
	runThree("at an old daemon", 3)
}

func TestALargeOutputOnASlowLineKeepsNoOtherJobWaiting(t *testing.T) {
	const pages = 1000
	d := start(t, nil)
	item := d.add([]byte("a"))
	slow, output := io.Pipe()
	go func() { output.CloseWithError(d.submit(d.source.URL, jobtest.Zeros(pages), item, output)) }()
	_, err := slow.Read(make([]byte, 1))
	check(t, err)
	check(t, d.countWords(item))
	if rest, err := io.Copy(io.Discard, slow); err != nil || 1+rest != pages<<16 {
		t.Errorf("got %d bytes, %v", 1+rest, err)
	}
}

func TestADaemonWithNoRoomForAnOutputSignsNothing(t *testing.T) {
	ostest.NeedUnix(t, "confinement for jobs")
	d := start(t, nil)
	item := d.add([]byte("a"))
	full := start(t, func(c *Config) { c.Store, c.MinFree = d.folder, 1<<62 })
	wantError(t, full.submit(full.source.URL, jobtest.Zeros(100), item, io.Discard), "status 507")
	check(t, full.countWords(item))
}

func TestAJobReadsItsInputAtAnyOffsetFromEitherStore(t *testing.T) {
	data := randomBytes(1, 3<<20+5)
	inFolder := start(t, nil)
	inFolder.add(data)
	_, inBucket := startBucket(t, data)
	for _, d := range []*daemon{inFolder, inBucket} {
		input, err := d.openJobInput(t.Context(), job.Job{Input: content.ID(data), InputSize: uint64(len(data))})
		check(t, err)
		r, offset := rand.New(rand.NewPCG(1, 0)), 0
		for range 200 {
			if offset == len(data) || r.IntN(5) == 0 {
				offset = r.IntN(len(data)) / content.GroupSize * content.GroupSize
			}
			p := make([]byte, min(content.GroupSize<<r.IntN(5), len(data)-offset))
			if n, err := input.ReadAt(p, int64(offset)); err != nil || !bytes.Equal(p[:n], data[offset:offset+len(p)]) {
				t.Fatalf("%T gave %d of %d bytes at %d: %v", d.config.Store, n, len(p), offset, err)
			}
			offset += len(p)
		}
		input.close()
	}
}
