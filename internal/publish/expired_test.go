package publish_test

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish"
)

func TestANewFolderFetchesTheExpiredHeadersOnce(t *testing.T) {
	m := handingOver(t)
	dir := must(publish.Open(m.Root, m.Genesis, time.Hour))
	path, root := dir.Path(layout.Expired), must(dir.Head(5)).Prev
	whole := must(os.ReadFile(path))
	wantChain := func(when string) {
		t.Helper()
		if chain := must(verdict.ChainIn(bytes.NewReader(must(os.ReadFile(path))), root)); len(chain) != 4 || chain[3].Epoch != 1 {
			t.Fatalf("%s, the chain from epoch 4 has %d headers", when, len(chain))
		}
	}
	wantChain("after pruning")
	if must(publish.Open(m.Root, m.Genesis, time.Hour)); !bytes.Equal(must(os.ReadFile(path)), whole) {
		t.Error("a restart adds to the list")
	}

	must(0, os.WriteFile(path, whole[:100], 0o644)) // a line that a crash cut short
	var asked []mesh.Epoch
	down := errors.New("the servers are down")
	fetch := func(e mesh.Epoch, root mesh.Hash) ([]*verdict.Header, error) {
		if asked = append(asked, e); len(asked) == 2 {
			return nil, down
		}
		return must(verdict.ChainIn(bytes.NewReader(whole), root))[:2], nil
	}
	for _, want := range []error{down, nil, nil} {
		if err := dir.FetchExpired(1, fetch); !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
	}
	if wantChain("after fetching"); len(asked) != 3 || asked[2] != 2 {
		t.Errorf("it asked for the epochs %v", asked)
	}
}
