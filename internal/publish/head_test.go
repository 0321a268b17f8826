package publish_test

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func TestAPublishedHeadIsReplacedOnlyIfItIsDamaged(t *testing.T) {
	m := newMesh(t, 2)
	d, path := m.Published, m.Published.Path(layout.Head(2))
	served := must(os.ReadFile(path))
	other := publishtest.Certify(m.Last.Header, m.Genesis.Charter.Roster, 4)
	for name, store := range map[string]func() error{
		"mended":          func() error { return d.Mend(other, nil, nil) },
		"published again": func() error { return errors.Join(d.Stage(m.Last), d.Publish(other)) },
		"withdrawn":       func() error { return errors.Join(d.Withdraw(2, layout.Table(2)), d.Mend(other, m.Last, nil)) },
	} {
		must(0, os.WriteFile(path, served, 0o644))
		if must(0, store()); !bytes.Equal(must(os.ReadFile(path)), served) {
			t.Errorf("%s, the head changed", name)
		}
		damaged := bytes.Clone(served)
		damaged[len(damaged)-1] ^= 1
		must(0, os.WriteFile(path, damaged, 0o644))
		if must(0, store()); !bytes.Equal(must(os.ReadFile(path)), other.Encode()) {
			t.Errorf("%s, the head stayed damaged", name)
		}
	}
}
