package place

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/archivetest"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

func TestAFileThatChangesAfterItsCheckCostsTheProviderNothing(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 1)
	ids := f.ImportFiles(maxStrikes + 1)
	c := newCopier(f.Archive, f.How)
	check(t, errors.Join(f.Close(), c.refresh(t.Context())))
	var tasks []task
	for _, id := range ids {
		tasks = append(tasks, task{item: f.Item(id)})
	}
	check(t, c.findFiles(t.Context(), tasks))
	for i, task := range tasks {
		s := &source{copier: c, task: task}
		check(t, s.find(t.Context()))
		if i == maxStrikes {
			check(t, c.upload(t.Context(), s, 0))
			break
		}
		f.Write(fmt.Sprint(i), bytes.Repeat([]byte("x"), 40_000))
		wantError(t, c.upload(t.Context(), s, 0), "changed since it was imported")
	}
}

// hang puts in a file's place a pipe, which cannot be opened until the test ends.
func hang(f *archivetest.Fixture, name string) {
	path := f.DataPath(name)
	check(f.T, errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600)))
	f.T.Cleanup(func() {
		writer := must(os.OpenFile(path, os.O_RDWR, 0))
		defer writer.Close()
		for transfer.HungReads.Load() > 0 {
			time.Sleep(time.Millisecond)
		}
	})
}

func TestAFileThatHangsIsReadFromItsHolder(t *testing.T) {
	defer func(was time.Duration) { transfer.OriginalPatience = was }(transfer.OriginalPatience)
	f := archivetest.NewFixture(t, 2)
	ids := f.ImportFiles(1)
	must(Place(t.Context(), f.Archive, 1, f.How))
	hang(f, "0")
	transfer.OriginalPatience = time.Millisecond
	if got := must(Repair(t.Context(), f.Archive, archivetest.NewHealth(0, 0), health.Policy{Copies: 2}, f.How)); got.Failed.Count != 0 {
		t.Errorf("%+v", got)
	}
	f.WantCopies(2, ids...)
}

func TestAFileThatHangsCannotKeepACommandFromEnding(t *testing.T) {
	t.Parallel()
	f := archivetest.NewFixture(t, 0)
	f.Write("a", nil)
	hang(f, "a")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := (transfer.Original{Path: f.DataPath("a"), Item: catalog.Item{Size: 1}, Patience: time.Hour}).Check(ctx); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}
