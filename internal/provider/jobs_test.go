package provider

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/job/jobtest"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

func TestARestartLetsNoJobRequestBeReplayed(t *testing.T) {
	notes := t.TempDir()
	d := start(t, func(c *Config) { c.Notes = notes })
	restart := func() { d = start(t, func(c *Config) { c.Notes, c.Store = notes, d.folder }) }
	item := d.add(randomBytes(1, 1000))
	fresh := func() job.Job {
		return job.NewProgram(client.Public().Sign, job.WordCount, d.Genesis.Charter.Params).On(1, 0, item.ID, item.Size)
	}
	submit := func(j job.Job) error {
		caller := job.Caller{HTTP: fetcher.HTTPClient(), Mesh: d.Genesis.ID(), Secret: client}
		_, _, err := caller.Submit(t.Context(), d.source.URL, own.Public().Sign, j, job.WordCount, io.Discard)
		return err
	}
	first, second := fresh(), fresh()
	check(t, submit(first))
	restart()
	wantError(t, submit(first), "taken before")

	files, _ := filepath.Glob(filepath.Join(notes, requestsFolder, "*"))
	one, err := os.Stat(files[0])
	check(t, err)
	check(t, os.Truncate(files[0], one.Size()+7)) // as a write that was cut short leaves it
	check(t, submit(second))
	restart()
	wantError(t, submit(first), "taken before")
	wantError(t, submit(second), "taken before")
}

func TestAModuleThatIsHardToCompileHarmsNeitherReadsNorLaterJobs(t *testing.T) {
	d, data := start(t, nil), bytes.Repeat([]byte("two words\n"), 10)
	item := d.add(data)
	submit := func(module []byte) error {
		j := job.NewProgram(client.Public().Sign, module, d.Genesis.Charter.Params).On(1, 0, item.ID, item.Size)
		_, _, err := job.Caller{HTTP: fetcher.HTTPClient(), Mesh: d.Genesis.ID(), Secret: client}.Submit(t.Context(), d.source.URL, own.Public().Sign, j, module, io.Discard)
		return err
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	ended := make(chan error, 1)
	go func() { ended <- submit(jobtest.Tangle(8000)) }() // would take gigabytes
	reads := 0
	for ; len(ended) == 0; reads++ {
		if time.Sleep(10 * time.Millisecond); d.serves(data) != mesh.Pass {
			t.Fatal("a read failed")
		}
	}
	err := <-ended
	wantError(t, err, "status 422")
	if runtime.ReadMemStats(&after); after.HeapSys > before.HeapSys+64<<20 {
		t.Errorf("the daemon's heap grew from %d to %d bytes", before.HeapSys, after.HeapSys)
	}
	t.Logf("%d reads, and then: %v", reads, err)
	check(t, submit(job.WordCount))
}

func TestAnOustedJobStopsReadingItsModule(t *testing.T) {
	d := start(t, func(c *Config) { c.Jobs = 2 })
	item, params := d.add([]byte("two words")), d.Genesis.Charter.Params
	answers := make(chan int, 2)
	for n := range 2 {
		j := job.NewProgram(client.Public().Sign, job.WordCount, params).On(1, 0, item.ID, item.Size, fmt.Sprint(n))
		conn, err := net.Dial("tcp", strings.TrimPrefix(d.source.URL, "http://"))
		check(t, err)
		defer conn.Close()
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: provider\r\n%s: %s\r\nContent-Length: %d\r\n\r\n", job.Path, job.Header,
			job.NewRequest(client, d.Genesis.ID(), own.Public().Sign, j).Encode(), len(job.WordCount))
		go func() {
			if resp, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
				answers <- resp.StatusCode
				_ = resp.Body.Close()
			}
		}()
	}
	for held := 0; held < 2; time.Sleep(time.Millisecond) {
		held = d.turns.Running()
	}
	j := job.NewProgram(d.Archive.Public().Sign, job.WordCount, params).On(1, 0, item.ID, item.Size)
	_, _, err := job.Caller{HTTP: fetcher.HTTPClient(), Mesh: d.Genesis.ID(), Secret: d.Archive}.Submit(t.Context(), d.source.URL, own.Public().Sign, j, job.WordCount, io.Discard)
	check(t, err)
	if status := <-answers; status != http.StatusServiceUnavailable {
		t.Errorf("the ousted job got status %d", status)
	}
}

func TestAWorkingKeyThatMayUploadGetsNoJobRun(t *testing.T) {
	d := start(t, nil)
	item, charter := d.add([]byte("a")), *d.Genesis.Charter
	charter.Clients = nil
	charter.SetAuthority(mesh.Authority{Working: []mesh.WorkingKey{{Name: "service", Key: client.Public().Sign, Rights: mesh.MayStore}}})
	d.config.Authority.Update(&charter)
	check(t, d.send(client, item.ID, 1, strings.NewReader("a")))
	wantError(t, d.countWords(item), "to submit jobs")
}
