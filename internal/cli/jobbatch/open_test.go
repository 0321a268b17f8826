package jobbatch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/job"
)

var onlyEntry = Entry{Input: client.ItemID{1}, Path: "a"}

func opened(j client.Job, o Options) (*jobBatch, error) {
	o.Notice = func(string) {}
	b := &jobBatch{Options: o, job: j}
	return b, b.open([]Entry{onlyEntry})
}

func noError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// openAndClose begins a batch or goes on with it, and runs no job.
func openAndClose(t *testing.T, j client.Job, o Options) *jobBatch {
	t.Helper()
	b, err := opened(j, o)
	noError(t, err)
	noError(t, b.close())
	return b
}

// runOnce gives a batch's one job a result that has a file.
func runOnce(t *testing.T, j client.Job, o Options) {
	t.Helper()
	b, err := opened(j, o)
	noError(t, err)
	folder, err := b.folders.save(onlyEntry, []client.JobFile{{Name: "n", Data: []byte("1")}})
	noError(t, err, b.results.add(onlyEntry, &batchRun{JobRun: new(client.JobRun), folder: folder}, nil), b.close())
}

func expectRefusal(t *testing.T, j client.Job, o Options, why string) {
	t.Helper()
	if _, err := opened(j, o); !strings.Contains(fmt.Sprint(err), why) {
		t.Errorf("%+v gives the error %v", o, err)
	}
}

func TestARememberedOutDirGivesAModuleItsFolders(t *testing.T) {
	t.Chdir(t.TempDir())
	first := openAndClose(t, client.Job{DiskBytes: job.DefaultDiskBytes}, Options{Out: "out", OutDir: "dir"})
	if openAndClose(t, client.Job{}, Options{Out: "out"}).job.Program() != first.job.Program() {
		t.Error("without --out-dir it runs another job")
	}
}

func TestTwoBatchesCannotWriteToOneFolder(t *testing.T) {
	t.Chdir(t.TempDir())
	first, err := opened(client.Job{}, Options{Out: "first", OutDir: "dir"})
	noError(t, err)
	expectRefusal(t, client.Job{}, Options{Out: "second", OutDir: "dir"}, "another batch is writing")
	noError(t, first.close())
}

func TestABatchThatHasWrittenNoFileLeavesAFolderThatAnotherHasFilledSince(t *testing.T) {
	t.Chdir(t.TempDir())
	for range 2 {
		openAndClose(t, client.Job{}, Options{Out: "first", OutDir: "dir"})
	}
	runOnce(t, client.Job{}, Options{Out: "second", OutDir: "dir"})
	expectRefusal(t, client.Job{}, Options{Out: "first", OutDir: "dir"}, "not empty")
	expectRefusal(t, client.Job{}, Options{Out: "first"}, "not empty")
}

func TestABatchThatWasKilledBetweenItsFirstFilesAndTheirLineGoesOn(t *testing.T) {
	t.Chdir(t.TempDir())
	o := Options{Out: "out", OutDir: "dir"}
	b, err := opened(client.Job{}, o)
	noError(t, err)
	_, err = b.folders.save(onlyEntry, []client.JobFile{{Name: "n"}})
	noError(t, err, b.close())
	for range 2 {
		openAndClose(t, client.Job{}, o)
	}
}

func TestABatchThatIsKilledAroundItsFirstFolderNeitherLosesItsOutDirNorSharesIt(t *testing.T) {
	killed := func() error { return errors.New("killed") }
	for name, kill := range map[string]func(*jobFolders){
		"before it": func(f *jobFolders) {
			before := f.beforeWrite
			f.beforeWrite = func() error { return errors.Join(before(), killed()) }
		},
		"after it": func(f *jobFolders) { f.afterWrite = killed },
	} {
		t.Run(name, func(t *testing.T) {
			t.Chdir(t.TempDir())
			first, second := Options{Out: "first", OutDir: "dir"}, Options{Out: "second", OutDir: "dir"}
			openAndClose(t, client.Job{}, second)
			b, err := opened(client.Job{}, first)
			noError(t, err)
			kill(&b.folders)
			if _, err := b.folders.save(onlyEntry, []client.JobFile{{Name: "n"}}); err == nil {
				t.Fatal("it was not killed")
			}
			noError(t, b.close())
			expectRefusal(t, client.Job{}, second, "not empty")
			for range 2 {
				openAndClose(t, client.Job{}, first)
			}
			if name == "before it" {
				runOnce(t, client.Job{}, second)
				expectRefusal(t, client.Job{}, first, "not empty")
			}
		})
	}
}

func TestAFolderWithOldFilesStaysRefusedAfterStartingOver(t *testing.T) {
	t.Chdir(t.TempDir())
	o := Options{Out: "out", OutDir: "dir"}
	runOnce(t, client.Job{}, o)
	noError(t, os.Remove("out"))
	for range 2 {
		expectRefusal(t, client.Job{}, o, "not empty")
	}
}

func TestResultsThatHaveLostTheirSavedFlagsNeedThemAgain(t *testing.T) {
	t.Chdir(t.TempDir())
	j := client.Job{Seed: "1"} // so that it is the same job with no --out-dir
	runOnce(t, j, Options{Out: "out", OutDir: "dir"})
	noError(t, os.Rename("out", "renamed"))
	expectRefusal(t, j, Options{Out: "renamed"}, "--out-dir again")
	openAndClose(t, j, Options{Out: "renamed", OutDir: "dir"})

	j.Seed = "2"
	runOnce(t, j, Options{Out: "other"})
	noError(t, os.Rename("other", "out"))
	expectRefusal(t, j, Options{Out: "out"}, "of another batch")
}

// enterByLink makes home/project, which is a link to disk/project, the working folder.
func enterByLink(t *testing.T) (top string) {
	top = t.TempDir()
	noError(t, os.MkdirAll(top+"/disk/project", 0o700), os.Mkdir(top+"/home", 0o700), os.Symlink(top+"/disk/project", top+"/home/project"))
	t.Chdir(top + "/home/project")
	return top
}

func TestABatchsPathsMeanWhatTheyDoToTheShell(t *testing.T) {
	for _, o := range []Options{{Out: "out", OutDir: "../dir"}, {Out: "../out", OutDir: "dir"}, {Out: "../project/out", OutDir: "../../home/project/../dir"}} {
		top := enterByLink(t)
		runOnce(t, client.Job{}, o)
		_, err := os.Stat(o.OutDir + "/a/n")
		if beside, _ := os.ReadDir(top + "/home"); err != nil || len(beside) != 1 {
			t.Errorf("with %+v the files lie elsewhere: %v", o, beside)
		}
		for _, way := range []string{"/home/project", "/disk/project"} {
			t.Chdir(top + way)
			for _, again := range []Options{o, {Out: o.Out}} {
				if b := openAndClose(t, client.Job{}, again); len(b.results.standing) != 1 {
					t.Errorf("with %+v in %s the result is lost: %v", again, way, b.results.lacking)
				}
			}
		}
	}
}

func TestAnEarlierReleasesPathsFromALinkedFolderAreFound(t *testing.T) {
	top := enterByLink(t)
	noError(t, os.Mkdir(top+"/home/dir", 0o700))
	for _, flag := range []string{"", top + "/home/dir"} {
		if _, dir, err := locateBatch("out", flag, "../dir"); dir != filepath.Join(top, "home", "dir") {
			t.Errorf("with %q it is %s: %v", flag, dir, err)
		}
	}
}

func TestABatchThatBeganBeforeFilesHadTimesGoesOn(t *testing.T) {
	for _, o := range []Options{{Out: "out", OutDir: "dir"}, {Out: "out"}} {
		t.Chdir(t.TempDir())
		runOnce(t, client.Job{}, o)
		if b := openAndClose(t, client.Job{Dated: true}, o); b.job.Dated || len(b.results.standing) != 1 {
			t.Errorf("it goes on with %+v and %v", b.job, b.results.standing)
		}
	}
}
