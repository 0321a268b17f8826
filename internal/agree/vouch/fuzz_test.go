package vouch

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

func FuzzOnlyTheWordThatWasSignedPasses(f *testing.F) {
	archive, meshID := meshtest.Key("archive"), mesh.Hash{1}
	signed := Sign(archive, meshID, Request{Final: 7, Nonce: mesh.Hash{2}}, time.UnixMilli(99))
	text, err := json.Marshal(signed)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		var w Word
		if json.Unmarshal(text, &w) == nil && w.SignedBy(archive.Public().Sign, meshID) != (w == signed) {
			t.Errorf("%+v is judged wrongly", w)
		}
	})
}
