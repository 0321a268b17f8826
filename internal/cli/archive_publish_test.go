package cli

import (
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/cli/exit"
)

func TestPublishNamesWhatItLeavesOrRefusesAndGivesTheNextStep(t *testing.T) {
	f := withTwoPublished(t)
	films := f.DataPath("films")
	importAndPlace := func() {
		inArchive(f, 0, "", "import", films)
		inArchive(f, 0, "", "place")
	}
	f.Write("films/c", []byte("added"))
	if err := os.Symlink("../books", f.DataPath("films/outside")); err != nil {
		t.Fatal(err)
	}
	importAndPlace()
	inArchive(f, 0, "Left out 1 links that lead to no file of the folder:\n  outside", "publish", films)

	if err := os.Remove(f.DataPath("films/c")); err != nil {
		t.Fatal(err)
	}
	importAndPlace()
	inArchive(f, exit.Failure, "\"films/c\"\nNothing was published. Add --withdraw", "publish", films)
	inArchive(f, 0, "1 paths changed", "publish", films, "--withdraw")

	f.Write("films/c", []byte("other"))
	importAndPlace()
	inArchive(f, exit.Failure, "auditmesh archive publish "+films+" --as films-v2 --allow=", "publish", films, "--withdraw")
}
