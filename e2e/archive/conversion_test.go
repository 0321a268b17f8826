//go:build e2e

package archive

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
)

// A stripe takes 18 epochs to settle, and only with as many challenges an epoch as the default makes.
func TestAFolderGoesFromCopiesToStripesAndATakedownLeavesNoBytes(t *testing.T) {
	t.Parallel()
	s := newSiteOf(t, shape{providers: 5, copies: 2, files: 8, size: 50_000}, "--param", "min_runs=300")
	s.untilEveryItemHasTwoPassingCopies()
	s.check(os.RemoveAll(s.path("files")))
	s.refused("too few homes", "archive", "place", "--convert", "--code", "4-of-8")
	s.run("archive", "place", "--convert", "--code", "2-of-4")
	s.launch("repair", ":7602", "repair", "--follow", "--metrics", s.host("repair")+":7602")

	const gone = 5
	takenDown, kept := s.items[gone], append(s.items[:gone:gone], s.items[gone+1:]...)
	code, said, why := s.try("archive", "drop", "--now", takenDown.String())
	if code != 3 || !strings.Contains(said, "1 old stripes stay listed") {
		t.Fatalf("drop --now exited with %d:\n%s%s", code, said, why)
	}
	readAll := func() {
		for _, id := range kept {
			var got bytes.Buffer
			if _, err := s.client.Get(t.Context(), id, &got); err != nil || got.Len() != 50_000 {
				t.Fatalf("item %s cannot be read: %v", id, err)
			}
		}
	}
	s.until("the copies and the first stripe have gone", func(v *client.Verdict, _ *client.Table) bool {
		readAll()
		it := must(v.Item(t.Context(), kept[0]))
		if len(it.Holders) == 0 && v.Epoch < 18 {
			t.Fatalf("the copies were released by epoch %d", v.Epoch)
		}
		return len(it.Holders) == 0 && len(it.Layouts) == 1
	})
	s.run("archive", "drop", "--now", takenDown.String())
	s.untilMetricsShow("repair", "stripes 1", "dropped_items_total 1", "repair_incomplete 0")
	// The drop is signed first, so repair may pack the other items before the command does, or beside it. One stripe of four shards must come of that.
	log := string(must(os.ReadFile(s.path("repair.log"))))
	if !strings.Contains(said, "Packed 7 items") && !strings.Contains(log, " stripes=1 items=7 ") {
		t.Fatalf("drop --now said:\n%s\nand repair:\n%s", said, log)
	}

	s.until("the providers keep only the new shards", func(*client.Verdict, *client.Table) bool {
		files, secret := 0, bytes.Repeat([]byte{gone}, 1000)
		for _, name := range []string{"p0", "p1", "p2", "p3", "p4"} {
			s.try("provider", "prune", name, "--dir", name, "--key", name+".key", "--genesis", "archive/genesis.json", "--keep", "0")
			s.check(filepath.WalkDir(s.path(name, "v1", "items"), func(path string, entry fs.DirEntry, err error) error {
				if data, _ := os.ReadFile(path); bytes.Contains(data, secret) {
					files += 100
				} else if _, notID := client.ParseItemID(filepath.Base(path)); notID == nil {
					files++
				}
				return err
			}))
		}
		return files == 4
	})
	for _, shard := range must(must(s.client.Latest(t.Context())).Item(t.Context(), kept[0])).Stripes[0].Shards[:2] {
		s.kill(shard.Holders[0].Provider.Name)
	}
	readAll()
}
