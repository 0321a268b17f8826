package client_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

var squares = catalog.NewRecordKind(250, "square", wire.WriteUint[uint64], (*wire.Reader).Uint)

func TestRecordsAreProvedByAuditorsAndByAStaticMirror(t *testing.T) {
	w := newWorld(t)
	var d catalog.Draft
	var want []uint64
	for n := range uint64(40) {
		squares.Put(&d, catalog.NumberID(n), n*n)
		want = append(want, n*n)
	}
	w.Change(t, d)
	w.pass(1)
	dir := t.TempDir()
	must(w.open(client.Options{}).Mirror(t.Context(), dir, client.MirrorOptions{}))
	for name, c := range map[string]*client.Client{
		"auditors": w.open(client.Options{}),
		"a mirror": w.open(client.Options{OnlyServers: true}, newHost(t, http.FileServer(http.Dir(dir)))),
	} {
		records := must(c.Latest(t.Context())).Records(t.Context())
		var got []uint64
		errList := squares.Each(records, func(_ catalog.RecordID, square uint64) error {
			got = append(got, square)
			return nil
		})
		_, found, errGet := squares.Get(records, catalog.NumberID[uint64](40))
		if errList != nil || errGet != nil || found || !slices.Equal(got, want) {
			t.Errorf("%s: listed %v (%v), and a further one is found: %v (%v)", name, got, errList, found, errGet)
		}
	}
}
