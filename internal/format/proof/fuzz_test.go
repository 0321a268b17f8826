package proof_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
)

// Whatever is done to a proof, it gives the true answer or none.
func FuzzVerify(f *testing.F) {
	var cases []proofCase
	for _, c := range load[[]proofCase](f, "proofs.json") {
		if c.Valid && c.Epoch == eventful {
			f.Add(uint8(len(cases)), []byte(c.Proof))
			cases = append(cases, c)
		}
	}
	verifier := site{}.verifier(eventful)
	f.Fuzz(func(t *testing.T, which uint8, data []byte) {
		c := cases[int(which)%len(cases)]
		if answer, err := verifier.Verify(c.Question, data); err == nil && !sameJSON(c.Answer, answer) {
			t.Fatalf("%s: proved %s", c.Question, must(json.Marshal(answer)))
		}
	})
}

func FuzzParseQuestion(f *testing.F) {
	for _, c := range load[[]proofCase](f, "proofs.json") {
		f.Add(c.Question.String())
	}
	f.Fuzz(func(t *testing.T, text string) {
		if q, err := proof.ParseQuestion(text); err == nil && must(proof.ParseQuestion(q.String())) != q {
			t.Fatalf("%q does not survive printing", text)
		}
	})
}

func FuzzCheck(f *testing.F) {
	for _, c := range load[[]evidenceCase](f, "evidence.json") {
		f.Add([]byte(c.Evidence))
	}
	genesis := site{}.genesis()
	f.Fuzz(func(t *testing.T, file []byte) {
		if checked, err := proof.Check(genesis, file); err == nil && checked.Head.Root() != (site{}).head(checked.Head.Epoch).Root() {
			t.Fatal("a false verdict was accepted")
		}
	})
}

func FuzzStatement(f *testing.F) {
	file, root := must(site{}.read(layout.Table(eventful))), site{}.head(eventful).Root()
	entry := must(proof.BuildEntry(must(verdict.OpenFile(bytes.NewReader(file), int64(len(file)))), 1))
	whole := proof.BuildStatement([][]byte{entry})
	want := must(proof.VerifyStatement(whole, 1, 1, root))
	f.Add(entry)
	f.Add(whole)
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, statement := range [][]byte{data, proof.BuildStatement([][]byte{data})} {
			if got, err := proof.VerifyStatement(statement, 1, 1, root); err == nil && !reflect.DeepEqual(got, want) {
				t.Fatalf("proved %+v", got)
			}
		}
	})
}

func FuzzDecodeRoute(f *testing.F) {
	f.Add(proof.Route{Head: site{}.head(eventful).Encode(), Proof: []byte{1}, Suspensions: []byte{2}}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if route, err := proof.DecodeRoute(data); err == nil && !bytes.Equal(route.Append(nil), data) {
			t.Fatal("a route has two encodings")
		}
	})
}
