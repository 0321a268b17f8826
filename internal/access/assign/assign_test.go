package assign

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

var archive, target = meshtest.Key("archive"), meshtest.Key("target").Public().Sign

func sampleOrder() Order {
	return Sign(archive, target, Fetch, Assignment{
		Item: mesh.ItemID{1}, Size: 1 << 30, Within: time.Hour, Basis: upload.Basis{Seq: 7, Chain: mesh.Hash{2}}, Capacity: 4e12, Holds: true,
		Sources: []download.Holder{
			{Name: "attic", Source: fetch.Source{URL: "http://new.example", Key: keys.SignKey{3}, Else: &fetch.Source{URL: "http://old.example", Stock: true}}},
			{Name: "web", Tier: download.LastResort, Source: fetch.Source{URL: "https://web.example/x", Stock: true}},
		},
	}, time.Unix(1_800_000_000, 0))
}

func TestAnOrdersSignatureCoversEveryByteAndItsTarget(t *testing.T) {
	want := sampleOrder()
	data := want.Encode()
	if got, err := Decode(data); err != nil || !reflect.DeepEqual(got, want) || !got.SignedFor(target) || got.SignedFor(archive.Public().Sign) {
		t.Fatalf("decoded %+v, %v", got, err)
	}
	for i := range data {
		changed := bytes.Clone(data)
		changed[i] ^= 1
		if got, err := Decode(changed); err == nil && got.SignedFor(target) {
			t.Errorf("byte %d can be changed", i)
		}
	}
	if sampleOrder().Digest(target) == want.Digest(target) {
		t.Error("a second order with the same terms would be taken for a replay")
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(sampleOrder().Encode())
	f.Add(Sign(archive, target, Cancel, Assignment{}, time.Unix(0, 0)).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if o, err := Decode(data); err == nil && !bytes.Equal(o.Encode(), data) {
			t.Errorf("%x has a second encoding", data)
		}
	})
}

func TestAnAddressThatTakesNoAssignmentsIsToldFromOneInTrouble(t *testing.T) {
	for name, c := range map[string]struct {
		code       int
		fromDaemon bool
		want       error // nil for an error of no named kind
	}{
		"an earlier daemon":             {http.StatusNotFound, false, ErrUnsupported},
		"a proxy that passes no POST":   {http.StatusMethodNotAllowed, false, ErrUnsupported},
		"a site's front page":           {http.StatusOK, false, ErrUnsupported},
		"a proxy whose daemon is down":  {http.StatusBadGateway, false, nil},
		"a proxy that limits requests":  {http.StatusTooManyRequests, false, upload.ErrBusy},
		"a daemon that refuses the key": {http.StatusForbidden, true, nil},
		"a daemon that is full":         {http.StatusInsufficientStorage, true, upload.ErrNoRoom},
		"a daemon that sends nonsense":  {http.StatusOK, true, nil},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if c.fromDaemon {
				w.Header().Set(Header, "1")
			}
			w.WriteHeader(c.code)
			fmt.Fprint(w, "{}")
		}))
		_, err := Client{HTTP: server.Client(), Secret: archive}.Status(t.Context(), Target{server.URL, target}, mesh.ItemID{})
		server.Close()
		for _, kind := range []error{ErrUnsupported, upload.ErrBusy, upload.ErrNoRoom} {
			if err == nil || errors.Is(err, kind) != errors.Is(c.want, kind) {
				t.Errorf("%s: got %v, want %v", name, err, c.want)
			}
		}
	}
}
