package jobbatch

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
)

func TestAJobsFolderIsReplacedWithoutDeletingAnything(t *testing.T) {
	dir := t.TempDir()
	folders, err := newJobFolders(filepath.Join(dir, "out"), filepath.Join(dir, "dir"))
	if err != nil {
		t.Fatal(err)
	}
	with := func(text string) []client.JobFile {
		return []client.JobFile{{Name: "a.b", Data: []byte("1")}, {Name: "a/b", Data: []byte(text)}}
	}
	for i, step := range []struct {
		files []client.JobFile
		aside int
	}{{with("wrong"), 0}, {with("wrong"), 0}, {with("right"), 1}, {nil, 2}} {
		named, err := folders.save(Entry{Path: "lab/x.csv"}, step.files)
		saved, _ := readFolder(filepath.Join(dir, "dir", "lab", "x.csv"))
		aside, _ := filepath.Glob(filepath.Join(dir, "dir"+replacedSuffix, "*", "x.csv", "a", "b"))
		if err != nil || named == "dir/lab/x.csv" != (step.files != nil) || !slices.EqualFunc(saved, step.files, sameFile) || len(aside) != step.aside {
			t.Errorf("step %d names %q, saves %v and has set aside %v: %v", i, named, saved, aside, err)
		}
	}
	for _, path := range []string{"../up", "/etc", ".", ""} {
		e := Entry{Path: path}
		if named, err := folders.save(e, with("x")); err != nil || named != "dir/"+e.name() {
			t.Errorf("the path %q gives the folder %q: %v", path, named, err)
		}
	}
}

func TestJobsWhosePathsClashGetAFolderEach(t *testing.T) {
	dir := t.TempDir()
	folders, err := newJobFolders(filepath.Join(dir, "out"), dir)
	if err != nil {
		t.Fatal(err)
	}
	var entries []Entry
	for i, path := range []string{"alone", "same", "same", "x", "x/r.txt", "Case", "case"} {
		entries = append(entries, Entry{Input: client.ItemID{byte(i)}, Path: path})
	}
	folders.plan(slices.Values(slices.Concat(entries, entries[:1])))
	var results []jobResult
	for _, e := range entries {
		named, err := folders.save(e, []client.JobFile{{Name: "r.txt", Data: e.Input[:1]}})
		if err != nil || named == e.Path != (e.Path == "alone") {
			t.Errorf("%s gets the folder %q: %v", e, named, err)
		}
		results = append(results, jobResult{folder: named})
	}
	if strays, err := folders.strays(slices.Values(results[1:])); err != nil || !slices.Equal(strays, []string{"alone/r.txt"}) {
		t.Errorf("without the first result, the strays are %v: %v", strays, err)
	}
}

func TestTheSavedJobIsTheBatchs(t *testing.T) {
	files, err := client.NewJobFiles(client.JobFile{Name: "empty"}, client.JobFile{Name: "none", Folder: true}, client.JobFile{Name: "a/ref", Data: []byte("ref")}, client.JobFile{Name: "item", Item: client.ItemID{1}, Size: 9})
	if err != nil {
		t.Fatal(err)
	}
	out := filepath.Join(t.TempDir(), "out")
	for _, j := range []client.Job{{Module: []byte("m")}, {Module: []byte("m"), Args: []string{"a"}, Files: files, Env: []string{"A=b"}, Seed: "\xff", TimeLimit: time.Second, DiskBytes: 9}, {Module: []byte("m"), Files: files, Dated: true}} {
		if err := (savedBatch{Confirm: 3}).save(out, j); err != nil {
			t.Fatal(err)
		}
		saved, err := loadSaved(out)
		if err != nil {
			t.Fatal(err)
		}
		if again, err := saved.job(out); err != nil || saved.Confirm != 3 || !reflect.DeepEqual(again.Sent(), j.Sent()) || !slices.Equal(again.Args, j.Args) {
			t.Errorf("%+v came back as %+v: %v", j, again, err)
		}
	}
	if err := os.Truncate(out+savedSuffix, 100); err != nil {
		t.Fatal(err)
	}
	if _, err := loadSaved(out); err == nil {
		t.Error("a damaged file is taken for none")
	}
}

func TestAPathThatIsNotUTF8IsFoundAgain(t *testing.T) {
	path, r, err := resultsWith(t, nil)
	e := Entry{Input: client.ItemID{1}, Path: "lab/f\xf6r"}
	if err != nil || r.add(e, &batchRun{JobRun: new(client.JobRun)}, nil) != nil || r.close() != nil {
		t.Fatal("cannot write the results:", err)
	}
	if r, err = openJobResults(path, client.Job{}, 1); err != nil || r.close() != nil || r.standing[e.name()].job.Path != e.Path {
		t.Errorf("it reads %v: %v", r.standing, err)
	}
}

func TestThePaceGoesByTheLastMinutes(t *testing.T) {
	now := time.Unix(0, 0)
	p := newPace(now)
	now = now.Add(time.Hour)
	if got := p.note(now, 3); got != "0.017 a minute; about 3h0m0s left" {
		t.Error(got)
	}
	var got string
	for range 1200 {
		now = now.Add(time.Second / 10)
		got = p.note(now, 900)
	}
	if got != "10.0 a second; about 1m30s left" {
		t.Error(got)
	}
}
