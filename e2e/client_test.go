//go:build e2e

package e2e

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/e2e/stage"

	"github.com/parquet-go/parquet-go"
	"go.yaml.in/yaml/v3"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/demo"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/job/jobtest"
	"github.com/auditmesh/auditmesh/internal/publish/export"
	"github.com/auditmesh/auditmesh/internal/system/userconfig"
)

// user runs the client's commands against the mesh that the demo leaves running.
type user struct {
	*testing.T
	program, dir, state string
	mesh                demo.Summary
	stopMesh            func()
	changed             client.Epoch // the latest verdict at the end of changeArchive
}

func newUser(t *testing.T) *user {
	u := &user{T: t, dir: t.TempDir(), state: t.TempDir()}
	u.program = stage.Build(t, "auditmesh")
	var story bytes.Buffer
	cmd := exec.Command(u.program, "demo", "--keep-running", "--json")
	cmd.Env, cmd.Stderr = append(os.Environ(), "TMPDIR="+t.TempDir()), &story
	out, err := cmd.StdoutPipe()
	u.check(err)
	u.check(cmd.Start())
	u.stopMesh = sync.OnceFunc(func() {
		_ = cmd.Process.Signal(syscall.SIGINT)
		_ = cmd.Wait()
	})
	t.Cleanup(u.stopMesh)
	if err := json.NewDecoder(out).Decode(&u.mesh); err != nil {
		u.stopMesh()
		t.Fatalf("the demo failed (%v):\n%s", err, &story)
	}
	for _, name := range []string{"genesis.json", "client.key", "wordcount.wasm"} {
		writeTestFile(t, filepath.Join(u.dir, name), u.read(filepath.Join(u.mesh.Dir, name)))
	}
	return u
}

func (u *user) check(err error) {
	u.Helper()
	if err != nil {
		u.Fatal(err)
	}
}

func (u *user) read(path string) []byte {
	u.Helper()
	if !filepath.IsAbs(path) {
		path = filepath.Join(u.dir, path)
	}
	data, err := os.ReadFile(path)
	u.check(err)
	return data
}

// run runs a command line, which must exit with code and print a match of
// want. It returns standard output.
func (u *user) run(code int, want, line string, args ...any) []byte {
	u.Helper()
	var stdout, stderr bytes.Buffer
	config := userconfig.Variable + "=" + filepath.Join(u.mesh.Dir, demo.ConfigDir) // as the demo suggests
	cmd := exec.Command(u.program, strings.Fields(fmt.Sprintf(line, args...))...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = u.dir, append(os.Environ(), "AUDITMESH_STATE="+u.state, config), &stdout, &stderr
	_ = cmd.Run()
	if got := cmd.ProcessState.ExitCode(); got != code || !regexp.MustCompile(want).MatchString(stdout.String()+stderr.String()) {
		u.Errorf("%v exited with %d, want %d and %q:\n%.3000s%s", cmd.Args[1:], got, code, want, &stdout, &stderr)
	}
	return stdout.Bytes()
}

func (u *user) epoch(line string, args ...any) client.Epoch {
	u.Helper()
	var s client.Summary
	u.check(json.Unmarshal(u.run(0, "", line+" --json", args...), &s))
	return s.Epoch
}

func TestAClientsCommandsAgainstARunningMesh(t *testing.T) {
	// A compiler takes every core, and one thin verdict fails the test. So all is compiled before the mesh starts.
	outsider := buildOutsider(t)
	for _, module := range []string{"faulty", "gather", "tail"} {
		jobtest.Build(t, "./testdata/"+module) // which fills Go's cache for the steps
	}
	u := newUser(t)
	step := func(name string, run func(*user)) {
		t.Run(name, func(t *testing.T) {
			sub := *u
			sub.T = t
			run(&sub)
		})
	}
	u.changeArchive()
	step("entries and their evidence", (*user).showEntries)
	step("explain", (*user).explain)
	step("get and jobs", (*user).getAndRun)
	step("jobs in bulk", (*user).runBatch)
	step("the worked example", (*user).followWorkedExample)
	step("larger jobs", (*user).runLargerJobs)
	step("jobs with files", (*user).runJobsWithFiles)
	step("the example in Python", (*user).followPythonExample)
	step("jobs that fail", (*user).runFaultyJobs)
	step("export", (*user).export)
	step("mistakes", (*user).makeMistakes)
	step("the API is as described", (*user).followOpenAPI)
	step("from another module", func(u *user) { u.useFromAnotherModule(outsider) })
	step("a mirror outlives the mesh", (*user).useMirror)
}

func (u *user) showEntries() {
	m := u.mesh
	u.run(0, m.Root.String(), "verdict --epoch %d", m.Epoch)
	u.run(0, m.Emptied+` +failed`, "show providers --failing --epoch %d", m.Epoch)
	u.run(0, m.Corrupted+` `, "show providers --failing --epoch %d", m.Epoch)
	u.run(0, m.Item.String()+` +`+m.Corrupted+` +unavailable`, "show findings --epoch %d", m.Epoch)
	for _, c := range []struct {
		code        int
		entry, want string
	}{
		{0, "provider " + m.Emptied, `standing +failed`}, {0, "provider id:0", `provider-1 \(0\)`}, {0, "item " + m.Item.String(), m.Corrupted + ` +unavailable`},
		{0, "totals", `providers passing +7`}, {0, "auditor " + m.Killed, `absent`}, {0, "observation 0 0 " + m.Emptied, `signed batch`},
		{3, "provider nobody", "Proved absent"}, {3, "provider 8", "Proved absent"}, {3, "item " + client.ItemID{}.String(), "Proved absent"},
	} {
		u.run(c.code, c.want, "show %s --epoch %d --evidence entry.json", c.entry, m.Epoch)
		u.run(0, `(?s)The evidence holds.*`+c.want, "check entry.json")
	}
	u.run(0, "", "show provider id:0 --evidence entry.json")
	writeTestFile(u.T, filepath.Join(u.dir, "entry.json"), bytes.Replace(u.read("entry.json"), []byte("provider=0"), []byte("provider=5"), 1))
	u.run(3, "does not settle", "check entry.json")
	u.run(3, "not an evidence file", "check genesis.json")
}

func (u *user) explain() {
	m := u.mesh
	u.run(0, `(?s)FAILED in epoch.* 0 got no answer, [1-9]\d* got bad data.*The line is 10%.*X`, "explain %s --epoch %d", m.Emptied, m.Epoch)
	u.run(0, `(?s)is UNAVAILABLE here.*last checked at .*no answer`, "explain %s %s --epoch %d --evidence why.json", m.Corrupted, m.Item, m.Epoch)
	u.run(0, `(?s)The evidence holds.*By slot.*is UNAVAILABLE here`, "check why.json")
	u.run(0, `(?s)LAST READ.* unavailable .*no answer`, "show checks %s --epoch %d", m.Item, m.Epoch)
	u.run(3, "not in the verdict", "explain nobody")
}

func (u *user) getAndRun() {
	id := u.mesh.Item
	u.run(0, "verified bytes", "get %s -o item", id)
	data := u.run(0, "", "get %s", id)
	if content.ID(data) != id || !bytes.Equal(u.read("item"), data) {
		u.Error("the item's bytes are wrong")
	}
	if u.run(3, "not in the verdict", "get %s -o item", client.ItemID{}); !bytes.Equal(u.read("item"), data) {
		u.Error("a failed read damaged the file that was there")
	}

	var run struct {
		Result   struct{ Output []byte }
		Record   struct{ Due client.Epoch }
		Attempts []client.Attempt
	}
	u.check(json.Unmarshal(u.run(0, `"witnesses": 3`, "job run wordcount.wasm %s --json -- mine", id), &run))
	if want := fmt.Sprintln(bytes.Count(data, []byte("\n")), len(bytes.Fields(data)), len(data)); string(run.Result.Output) != want {
		u.Errorf("the job printed %q, want %q", run.Result.Output, want)
	}
	for u.epoch("verdict --wait") < run.Record.Due {
		continue
	}
	u.run(0, fmt.Sprintf(`(?m)^%d .* %s +\["mine"\]`, run.Record.Due, id), "job results %s", run.Attempts[0].Name)
}

func (u *user) export() {
	for _, name := range []string{"p.csv", "p.jsonl", "p.parquet"} {
		u.run(0, "Wrote 8 providers", "export -o %s --epoch %d", name, u.mesh.Epoch)
	}
	records, err := csv.NewReader(bytes.NewReader(u.read("p.csv"))).ReadAll()
	u.check(err)
	rows, err := parquet.ReadFile[export.Provider](filepath.Join(u.dir, "p.parquet"))
	u.check(err)
	for i, line := range bytes.SplitN(u.read("p.jsonl"), []byte("\n"), 8) {
		var row export.Provider
		if u.check(json.Unmarshal(line, &row)); row != rows[i] || records[i+1][2] != row.Name || strings.HasPrefix(row.Standing, "failed") != (row.Name == u.mesh.Emptied) {
			u.Errorf("row %d is %v, %v and %v", i, records[i+1], row, rows[i])
		}
	}
	u.run(0, `"name":"`+u.mesh.Killed+`"`, "export auditors --json")
	u.run(0, u.mesh.Item.String(), "export findings")
}

func (u *user) makeMistakes() {
	for line, want := range map[string]string{
		"get abc": "64 hex digits", "export -o x.xls": "not csv, jsonl or parquet", "export items": `invalid argument "items"; the lists are: providers, auditors, findings`, "verdict --only": "needs at least one --server",
		"verdict --server ftp://x": "http or https", "verdict --allow nonsense": "--allow", "show observation 0 99 0": "number of a slot",
		"mirror m --keep 0": "positive", "mirror m --keep -1h": "--keep", "get --json " + u.mesh.Item.String(): "needs --output",
	} {
		u.run(2, want, "%s", line)
	}
	u.run(1, "reading genesis", "verdict --genesis missing.json")
	u.run(1, "not published here", "verify --epoch 999999")
	u.run(1, "unusable module", "job run genesis.json %s", u.mesh.Item)
}

// followOpenAPI calls every operation that the description lists, and expects
// a status that it lists and, for a read of something that exists, success.
func (u *user) followOpenAPI() {
	var api struct {
		Paths map[string]map[string]yaml.Node
	}
	data, err := os.ReadFile("../docs/reference/openapi.yaml")
	u.check(err)
	u.check(yaml.Unmarshal(data, &api))
	genesis, err := client.ParseGenesis(u.read("genesis.json"))
	u.check(err)
	fill := strings.NewReplacer("{epoch}/proof", "1/proof?provider=0", "{epoch}", fmt.Sprint(u.mesh.Epoch), "{slot}", "5", "{provider}", "0", "{seq}", fmt.Sprint(genesis.Catalog.Seq),
		"charters/{hash}", "charters/"+genesis.Charter.Hash().String(), "modules/{hash}", "modules/"+job.ModuleHash(nil).String(),
		"statements/{provider}", "statements/0?from=1&to=1", "keys/{key}", "keys/"+u.mesh.Item.String(),
		"v1/route", "v1/route?read="+u.mesh.Item.String(), "suspensions", "suspensions?providers=0,1", "v1/{kind}/{prefix}/{hash}", content.ItemPath(u.mesh.Item))
	calls := 0
	for path, operations := range api.Paths {
		if _, ofDaemon := operations["servers"]; ofDaemon {
			continue
		}
		delete(operations, "parameters")
		for method, node := range operations {
			var operation struct{ Responses map[string]any }
			u.check(node.Decode(&operation))
			req, err := http.NewRequest(strings.ToUpper(method), u.mesh.Auditors[0]+fill.Replace(path), nil)
			u.check(err)
			resp, err := http.DefaultClient.Do(req)
			u.check(err)
			body, _ := io.ReadAll(resp.Body)
			_ = resp.Body.Close()
			exists := method == "get" && !strings.Contains(path, "modules") && !strings.Contains(path, "job-inputs")
			if calls++; operation.Responses[fmt.Sprint(resp.StatusCode)] == nil || exists && resp.StatusCode != http.StatusOK {
				u.Errorf("%s %s: %s %.200q", method, path, resp.Status, body)
			}
		}
	}
	if calls < 15 {
		u.Errorf("only %d operations are described", calls)
	}
}

const outsiderSource = `package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/auditmesh/auditmesh/client"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	ctx := context.Background()
	var genesis *client.Genesis = must(client.LoadGenesis(os.Args[1]))
	c := must(client.New(genesis, client.Options{StateDir: "state"}))
	var item *client.Item = must(must(c.Latest(ctx)).Item(ctx, must(client.ParseItemID(os.Args[2]))))
	var best client.Holder = item.Passing()[0]
	fmt.Println(best.Provider.Standing == client.Passing, must(c.Get(ctx, item.ID, io.Discard)).Size == item.Size)
}
`

// buildOutsider compiles a program of another module that imports the client, and returns its path.
func buildOutsider(t *testing.T) string {
	u := &user{T: t}
	root, err := filepath.Abs("..")
	u.check(err)
	dir, ours := u.TempDir(), "github.com/auditmesh/auditmesh"
	module := strings.Replace(string(u.read(filepath.Join(root, "go.mod"))), "module "+ours, "module example.org/outsider", 1)
	writeTestFile(u.T, filepath.Join(dir, "go.mod"), fmt.Appendf(nil, "%s\nrequire %s v0.0.0\nreplace %[2]s => %q\n", module, ours, root))
	writeTestFile(u.T, filepath.Join(dir, "go.sum"), u.read(filepath.Join(root, "go.sum")))
	writeTestFile(u.T, filepath.Join(dir, "main.go"), []byte(outsiderSource))
	build := exec.Command("go", "build", "-o", "outsider", ".")
	build.Dir = dir
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return filepath.Join(dir, "outsider")
}

func (u *user) useFromAnotherModule(program string) {
	cmd := exec.Command(program, filepath.Join(u.dir, "genesis.json"), u.mesh.Item.String())
	cmd.Dir = filepath.Dir(program)
	if out, err := cmd.CombinedOutput(); string(out) != "true true\n" {
		u.Errorf("%v: %s", err, out)
	}
}

func (u *user) useMirror() {
	m := u.mesh
	var mirrored client.MirrorResult
	u.check(json.Unmarshal(u.run(0, "", "mirror site --json"), &mirrored))
	only := fmt.Sprintf("--only --server %s", startNginx(u.T, filepath.Join(u.dir, "site")))
	fresh := *u
	fresh.state = u.TempDir()
	fresh.run(0, "verified bytes", "get %s -o again %s", m.Item, only)

	// Processes that share a state folder never fall back to the stale mirror's epoch.
	for u.epoch("show totals") <= mirrored.Latest {
		time.Sleep(100 * time.Millisecond)
	}
	newer := u.epoch("verdict --wait")
	var processes sync.WaitGroup
	for range 8 {
		processes.Go(func() {
			u.run(1, fmt.Sprintf(`(?s)offers verdict %d, and %d has been seen.*proof of provider=0 in verdict %[2]d`, mirrored.Latest, newer), "show provider id:0 %s", only)
		})
	}
	processes.Wait()

	u.stopMesh()
	fresh.run(0, "The roots match", "verify %s", only)
	fresh.run(0, "recomputed +"+m.Root.String(), "verify --epoch %d %s", m.Epoch, only)
	fresh.run(0, m.Corrupted+` +unavailable`, "show item %s %s", m.Item, only)
	fresh.run(0, "last checked at", "explain %s %s %s", m.Corrupted, m.Item, only)
	fresh.run(0, "signed batch", "show observation 0 0 0 %s", only)
}
