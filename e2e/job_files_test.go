//go:build e2e

package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/auditmesh/auditmesh/internal/format/job/jobtest"
)

// runJobsWithFiles mounts files of each kind, feeds the job's folder to one with no input, and runs the first again on this machine.
func (u *user) runJobsWithFiles() {
	writeTestFile(u.T, filepath.Join(u.dir, "gather.wasm"), jobtest.Build(u, "./testdata/gather"))
	reference := make([]byte, 3<<20+5)
	_, _ = rand.NewChaCha8([32]byte{}).Read(reference)
	writeTestFile(u.T, filepath.Join(u.dir, "reference"), reference)
	samples, err := os.ReadDir(filepath.Join(u.mesh.Dir, "samples"))
	u.check(err)
	published := "samples/" + samples[0].Name()
	id, long := u.mesh.Item, strings.Repeat("x", 5000)
	item := u.run(0, "", "get %s", id)
	writeTestFile(u.T, filepath.Join(u.dir, "item"), item)

	u.awaitVerdicts(2) // for the published path, if this step runs alone
	flags := fmt.Sprintf("--file reference --file a/item=%s --file a/named=%s", id, published)
	first := u.run(0, fmt.Sprintf(`(?s)\A%d 5000 .*module: 3 rows dropped`, len(item)), "job run gather.wasm %s %s --out-dir first -- %s", id, flags, long)
	u.run(0, `\A0 0 `, "job run gather.wasm --file first --out-dir second")
	for name, want := range map[string][]byte{"reference": reference, "a/item": item, "a/named": u.read(filepath.Join(u.mesh.Dir, published))} {
		if !bytes.Equal(u.read("second/first/"+name), want) {
			u.Errorf("%s has changed on its way through two jobs", name)
		}
	}
	if here := u.run(0, "", "job run gather.wasm --local item %s -- %s", flags, long); !bytes.Equal(here, first) {
		u.Errorf("this machine gave %q, and the mesh %q", here, first)
	}
	if other := u.run(0, "", "job run gather.wasm --local item %s --seed 2 -- %s", flags, long); bytes.Equal(other, first) {
		u.Error("another seed gave the same random bytes")
	}
	u.run(3, "passed the quota of 1048576 bytes", "job run gather.wasm --file reference --disk 1MiB")
	u.run(1, "first is not empty", "job run gather.wasm --out-dir first")
	u.run(1, "stay inside its folder", "job run gather.wasm --file ../up=reference")
	u.run(3, "no local file", "job run gather.wasm --file samples/absent")
	u.run(1, `(?s)module: 3 rows dropped.*ran out of time`, "job run gather.wasm --time 1s -- loop")
	u.run(1, "holds a secret key", "job run gather.wasm --file client.key")
	u.run(1, "over the limit", "job run gather.wasm --time 2h")
}

var pythonRuntime = flag.String("python", "", "the `folder` that 'make python-runtime' has built; the example of docs/guides/jobs.md needs it")

// followPythonExample publishes the runtime, runs the example of docs/guides/jobs.md as it is written, and checks its totals.
func (u *user) followPythonExample() {
	if *pythonRuntime == "" {
		u.Skip("it needs -python")
	}
	for _, command := range []string{"import " + *pythonRuntime, "place --code none", "publish " + *pythonRuntime} {
		u.run(0, "", "archive %s --archive %s/archive", command, u.mesh.Dir)
	}
	u.changed = u.epoch("verdict")
	u.awaitVerdicts(4)
	page, err := os.ReadFile("../docs/guides/jobs.md")
	u.check(err)
	blocks := regexp.MustCompile("(?s)## Worked example.*?```python\n(.*?)```.*?```python\n(.*?)```.*?```sh\n(.*?)```").FindSubmatch(page)
	writeTestFile(u.T, filepath.Join(u.dir, "tally.py"), blocks[1])
	writeTestFile(u.T, filepath.Join(u.dir, "total.py"), blocks[2])
	got := u.runScript(blocks[3])
	files, err := filepath.Glob(filepath.Join(u.mesh.Dir, "samples", "*"))
	u.check(err)
	n := map[string]int{}
	for _, file := range files {
		for word := range strings.FieldsSeq(string(u.read(file))) {
			n[word]++
		}
	}
	if want := fmt.Sprintf("people,%d\nproof,%d\ntime,%d\n", n["auditor"]+n["provider"], n["seal"]+n["root"], n["epoch"]+n["slot"]); !strings.HasSuffix(got, want) {
		u.Errorf("want %q at the end of:\n%s", want, got)
	}
	u.Log(got)
}
