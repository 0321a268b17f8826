package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

func TestAFileThatChangesAfterItsCheckCostsTheProviderNothing(t *testing.T) {
	f := newFixture(t, 1)
	ids := f.importFiles(maxStrikes + 1)
	c := f.newCopier(f.how)
	check(t, errors.Join(f.Close(), c.refresh()))
	var tasks []task
	for _, id := range ids {
		tasks = append(tasks, task{item: f.item(id)})
	}
	check(t, c.findFiles(t.Context(), tasks))
	for i, task := range tasks {
		s := &source{copier: c, task: task}
		check(t, s.find(t.Context()))
		if i == maxStrikes {
			check(t, c.upload(t.Context(), s, 0))
			break
		}
		f.write(fmt.Sprint(i), bytes.Repeat([]byte("x"), 40_000))
		wantError(t, c.upload(t.Context(), s, 0), "changed since it was imported")
	}
}

// hang puts in a file's place a pipe, which cannot be opened until the test ends.
func (f *fixture) hang(name string) {
	path := f.path(name)
	check(f.t, errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)))
	f.t.Cleanup(func() {
		writer := must(os.OpenFile(path, os.O_RDWR, 0))
		defer writer.Close()
		for hungReads.Load() > 0 {
			time.Sleep(time.Millisecond)
		}
	})
}

func TestAFileThatHangsIsReadFromItsHolder(t *testing.T) {
	defer func(was time.Duration) { originalPatience = was }(originalPatience)
	f := newFixture(t, 2)
	ids := f.importFiles(1)
	must(f.Place(t.Context(), 1, f.how))
	f.hang("0")
	originalPatience = time.Millisecond
	if got := must(f.Repair(t.Context(), health(0, 0), Policy{Copies: 2}, f.how)); got.Failed.Count != 0 {
		t.Errorf("%+v", got)
	}
	f.wantCopies(2, ids...)
}

func TestAFileThatHangsCannotKeepACommandFromEnding(t *testing.T) {
	f := newFixture(t, 0)
	f.write("a", nil)
	f.hang("a")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := (original{f.path("a"), catalog.Item{Size: 1}, time.Hour}).check(ctx); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}
