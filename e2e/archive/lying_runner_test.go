//go:build e2e

package archive

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// A runnerConduct stands between clients and the real daemon of a provider that misbehaves.
type runnerConduct func(name string, daemon http.Handler) http.Handler

// newJobSite returns a mesh whose providers p0, p1 and so on all take jobs, and which publishes the folder "files".
// The first of them have the given conducts. The key lab.key may submit jobs.
func newJobSite(s *site, providers int, files [][]byte, conducts []runnerConduct, foundFlags ...string) {
	s.run("keys", "client", "--name", "lab", "--out", "lab")
	records := []string{"lab.json"}
	for i := range 4 {
		records = append(records, s.auditorKeys(fmt.Sprint("a", i)))
	}
	for i := range providers {
		name := fmt.Sprint("p", i)
		if i >= 240 { // the site's subnet is full
			s.hosts[name] = fmt.Sprint("127.251.0.", i-239)
		}
		s.run("keys", "provider", "--name", name, "--out", name, "--url", "http://"+s.host(name)+":7500", "--runs-jobs")
		records = append(records, name+".json")
	}
	s.run(append([]string{"archive", "init"}, records...)...)
	s.check(os.Mkdir(s.path("files"), 0o755))
	for i, data := range files {
		s.check(os.WriteFile(s.path("files", fmt.Sprint(i)), data, 0o644))
		s.items = append(s.items, content.ID(data))
	}
	for i := range providers {
		s.startProvider(fmt.Sprint("p", i))
	}
	s.run("archive", "import", "files")
	s.run("archive", "place", "--copies", "3", "--allow", "127.0.0.0/8")
	s.run(append([]string{"archive", "found", "--name", "e2e", "--test", "--start", "1s"}, foundFlags...)...)
	for i := range providers {
		name, port := fmt.Sprint("p", i), ":7500"
		s.kill(name)
		if i < len(conducts) {
			port = ":7501"
			daemon := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.host(name) + port})
			daemon.ErrorLog = log.New(io.Discard, "", 0)
			front := &http.Server{Handler: conducts[i](name, daemon)}
			go front.Serve(must(net.Listen("tcp", s.host(name)+":7500"))) //nolint:errcheck // it ends with the test
			s.Cleanup(func() { _ = front.Close() })
		}
		s.start(name, port, "provider", "serve", "--dir", name, "--key", name+".key", jobGenesis, "--jobs", "2", "--state", name+"-state", "--allow", "127.0.0.0/8")
	}
	for i := range 4 {
		s.startAuditor(fmt.Sprint("a", i))
	}
	s.run("archive", "submit")
	s.run("archive", "publish", "files")
	s.client = must(client.New(must(client.LoadGenesis(s.path("archive", "genesis.json"))), client.Options{StateDir: s.path("state")}))
	s.until("all providers take jobs, and the folder is published", func(_ *client.Verdict, table *client.Table) bool {
		_, err := s.client.Lookup(s.Context(), "files/0")
		return err == nil && !slices.ContainsFunc(table.Providers, func(p client.Provider) bool { return !p.TakesJobs() })
	})
}

const jobGenesis = "--genesis=archive/genesis.json"

// lying has the daemon run each job. If lies says so, it then changes one byte and signs that. All liars change the same:
// the last of the job's files, or else of its standard output.
func (s *site) lying(lies func(job.Job) bool) runnerConduct {
	return func(name string, daemon http.Handler) http.Handler {
		key, meshID := must(keys.Load(s.path(name+".key"))), must(client.LoadGenesis(s.path("archive", "genesis.json"))).ID()
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			asked, err := job.DecodeRequest(r.Header.Get(job.Header))
			if r.URL.Path != job.Path || err != nil {
				daemon.ServeHTTP(w, r)
				return
			}
			spoil := lies(asked.Job)
			var output bytes.Buffer
			honest := httptest.NewRecorder()
			r.Header.Del("Expect")
			daemon.ServeHTTP(honest, r)
			reply := honest.Body.Bytes()
			if result, _, err := job.ReadReply(bytes.NewReader(reply), &output, meshID, key.Public().Sign, asked.Job); err == nil && spoil {
				result.Output = output.Bytes()
				end := len(result.Output)
				if asked.Features&job.HasManifest != 0 {
					end -= 4 + int(binary.BigEndian.Uint32(result.Output[end-4:]))
				}
				result.Output[end-1] ^= 1
				reply = job.Reply(key, meshID, asked.Job, result)
			}
			w.WriteHeader(honest.Code)
			_, _ = w.Write(reply)
		})
	}
}

// resultLine is what the tests read of a batch's line.
type resultLine struct {
	Path, Output, Files, Provider, Error string
	Input                                client.ItemID
	Confirmed                            int
	RanHere                              bool `json:"ran_here"`
	Records                              []string
	WrongRecords                         []string `json:"wrong_records"`
}

func resultLines(text []byte) (lines []resultLine) {
	for text := range bytes.Lines(text) {
		var line resultLine
		if json.Unmarshal(text, &line) == nil {
			lines = append(lines, line)
		}
	}
	return lines
}
