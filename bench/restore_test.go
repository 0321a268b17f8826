//go:build e2e

package bench

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
)

// TestRestore gets a folder of small files back with only the key and the genesis.
func TestRestore(t *testing.T) {
	const files = 4600
	s := &site{desk: newDesk(t)}
	s.enrol()
	s.store(files)
	s.found()
	s.run(nil, "archive", "recover", "--archive", "new", "--genesis", "genesis.json", "--archive-secret", "archive/archive.key").print("archive recover")
	for i := range 3 {
		target := fmt.Sprint("back-", i)
		s.run(nil, "restore", "--archive", "new", "files", target).print(fmt.Sprintf("restore, %d files", files))
		for _, f := range s.files {
			back := s.path(target + strings.TrimPrefix(f.Path, s.path("files")))
			s.expect(bytes.Equal(must(os.ReadFile(f.Path)), must(os.ReadFile(back))), "%s is wrong", back)
		}
	}
	s.run(nil, "restore", "--archive", "new", "files", "back-0").print("restore, all there already")
}
