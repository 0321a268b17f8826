//go:build e2e

package upgrade

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// mostRounds bounds the requests of one kind of load.
const mostRounds = 2000

// underLoad runs work while one client downloads every file in turn and another runs jobs.
// None of their requests may fail, or give a wrong answer.
func (s *site) underLoad(work func()) {
	var clients sync.WaitGroup
	var done atomic.Bool
	repeat := func(what string, request func(file, []byte) error) {
		files, round := s.files(), 0
		for ; round < mostRounds && !done.Load(); round++ {
			f := files[round%len(files)]
			if err := request(f, s.original(f)); err != nil {
				s.Errorf("%s of %s: %v", what, f.Path, err)
			}
			time.Sleep(100 * time.Millisecond)
		}
		s.Logf("%d times %s", round, what)
	}
	clients.Go(func() { repeat("a download", s.downloads) })
	clients.Go(func() { repeat("a job", s.countsLines) })
	defer clients.Wait()
	defer done.Store(true)
	work()
}

func (s *site) downloads(f file, want []byte) error {
	if code, got, stderr := s.try("get", f.ID, "-o", "-"); code != 0 || got != string(want) {
		return fmt.Errorf("exit %d with %d of %d bytes: %s", code, len(got), len(want), stderr)
	}
	return nil
}

func (s *site) countsLines(f file, data []byte) error {
	code, got, stderr := s.try("job", "run", wordCount, f.ID)
	if want := fmt.Sprint(strings.Count(string(data), "\n"), " "); code != 0 || !strings.HasPrefix(got, want) {
		return fmt.Errorf("exit %d with %q, want %q first: %s", code, got, want, stderr)
	}
	return nil
}

var wordCount = must(filepath.Abs("../../internal/format/job/wordcount.wasm"))
