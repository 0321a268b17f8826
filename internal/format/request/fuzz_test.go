package request

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"unicode"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

var (
	sampleMesh = mesh.Hash{1}
	sampleKey  = meshtest.Key("provider")
)

const sampleBody = `{"number":7,"join":{"name":"attic","pass":"AAE="},"url":"http://a.example:7500","capacity":9,"payee":"a\nb","away_until":"2030-01-07T09:00:00+01:00","leave":false}`

func signBody(body []byte) Signed[Request] {
	s := Signed[Request]{Key: sampleKey.Public().Sign, Body: body}
	s.Signature = sampleKey.Sign(s.ID(sampleMesh))
	return s
}

func FuzzOnlyWhatWasSignedOpens(f *testing.F) {
	signed := signBody([]byte(sampleBody))
	seed, _ := json.Marshal(signed)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var s Signed[Request]
		if json.Unmarshal(data, &s) != nil || s.Key != signed.Key {
			return
		}
		if _, err := s.Open(sampleMesh); err == nil && !bytes.Equal(s.Body, signed.Body) {
			t.Fatalf("%q opens", s.Body)
		}
		if _, err := s.Open(mesh.Hash{2}); err == nil {
			t.Fatal("it opens in another mesh")
		}
	})
}

// A provider can sign any bytes.
func FuzzASignedBodySurvivesBeingWrittenAndPrintsOnOneLine(f *testing.F) {
	f.Add([]byte(sampleBody))
	f.Fuzz(func(t *testing.T, body []byte) {
		r, err := signBody(body).Open(sampleMesh)
		if err != nil {
			return
		}
		if strings.ContainsFunc(r.String(), unicode.IsControl) {
			t.Fatalf("it prints as %q", r)
		}
		signed, err := Sign(sampleKey, sampleMesh, r)
		if err != nil { // Go reads some time zones that it does not write
			return
		}
		if again, err := signed.Open(sampleMesh); err != nil || again.Number != r.Number || again.String() != r.String() {
			t.Fatalf("%v became %v, %v", r, again, err)
		}
	})
}
