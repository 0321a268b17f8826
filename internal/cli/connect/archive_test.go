package connect

import (
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

func TestAVerdictThatACommandPlansByIsNotedInTheFolder(t *testing.T) {
	m := publishtest.New(t, catalogtest.Found(t, meshtest.New(4), catalogtest.Providers(3), catalogtest.Items(3, 3, 2)))
	m.Close(publishtest.Epoch{})
	server := httptest.NewServer(m.Handler())
	defer server.Close()
	c, err := client.New(m.Genesis, client.Options{StateDir: t.TempDir(), Servers: []string{server.URL}, OnlyServers: true})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	v, err := c.Latest(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	a := &archive.Archive{Dir: t.TempDir(), Genesis: m.Genesis, Store: m.Store}
	if err := CheckAdopted(a, v); err != nil {
		t.Fatal(err)
	}
	if note, err := os.ReadFile(a.Path("last-verdict.json")); !strings.Contains(string(note), `"seen_epoch":1`) {
		t.Errorf("the note is %q, with error %v", note, err)
	}

	other := *m.Genesis
	other.Name = "other"
	a = &archive.Archive{Dir: t.TempDir(), Genesis: &other, Store: m.Store}
	_ = CheckAdopted(a, v)
	if note, absent := os.ReadFile(a.Path("last-verdict.json")); absent == nil {
		t.Errorf("the folder of another mesh has the note %q", note)
	}
}
