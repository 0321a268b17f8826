package providercmd

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

// serveAuditors is like serveMesh, but answers at the auditors' own addresses.
func serveAuditors(t *testing.T) (m servedMesh) {
	founders := meshtest.New(4)
	for i := range founders.Genesis.Charter.Roster {
		auditor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { m.Handler().ServeHTTP(w, r) }))
		t.Cleanup(auditor.Close)
		founders.Genesis.Charter.Roster[i].URL = auditor.URL
	}
	m.Mesh = publishtest.New(t, catalogtest.Found(t, founders, catalogtest.Providers(1), nil))
	var err error
	m.client, err = client.New(m.Genesis, client.Options{StateDir: t.TempDir(), Allow: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}, Now: func() time.Time {
		return m.Genesis.Schedule.Cutoff(m.Last.Epoch).Add(time.Second)
	}})
	noError(t, err)
	t.Cleanup(m.client.Close)
	return m
}

func TestAnOldListOfRelaysCannotBeReplayed(t *testing.T) {
	lists := [][]string{
		nil,
		{"other.example.org:7700"},
		{"a.example.org:7700", "a-rather-long-name.example.org:7700"},
		{"a.example.org:7700"},
		nil, // all are withdrawn
		{"last.example.org:7700"},
	}
	m := serveAuditors(t)
	v := m.next(t)
	for i, list := range lists[1:] {
		var draft catalog.Draft
		edits := settings.Edits{}
		edits.ReplacePolicy(settings.Policy{Relays: lists[i]}, settings.Policy{Relays: list})
		noError(t, edits.AddTo(&draft, m.Version))
		m.Change(t, draft)
		if got, _ := trustedRelays(t.Context(), list, v); list != nil && !slices.Equal(got, list) {
			t.Errorf("with %q, which is newer than the verdict, the relays are %q", list, got)
		}
		replay := func(old [][]string, want []string) {
			for _, replayed := range old {
				if got, _ := trustedRelays(t.Context(), replayed, v); !slices.Equal(got, want) {
					t.Errorf("with %q replayed the relays are %q, not %q", replayed, got, want)
				}
			}
		}
		replay(lists[:i+1], lists[i])
		v = m.next(t)
		replay(lists[:i+1], list)
	}
}
