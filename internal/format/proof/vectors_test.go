package proof_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/proof"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
	"github.com/auditmesh/auditmesh/internal/score"
)

// The shapes of the vectors are described in their README.md. None of them is ever written again.
const (
	firstVectors  = "../../../testdata/vectors"
	secondVectors = firstVectors + "/rules3"
	thirdVectors  = firstVectors + "/rules4"
	newestVectors = firstVectors + "/rules7"
)

// vectorDir is the set that is being read.
var vectorDir = newestVectors

var writeTo = flag.String("write", "", "write vectors under the newest rules to this `folder`, which must not exist")

type hexBytes []byte

func (b hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode([]byte{}, b), nil }

func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode([]byte{}, text)
	return err
}

type (
	primitives struct {
		GenesisID mesh.Hash    `json:"genesis_id"`
		Charter   mesh.Hash    `json:"charter_hash"`
		Numbers   []numberCase `json:"numbers"`
		Sums      []sumCase    `json:"sums"`
		Keys      []keyCase    `json:"keys"`
		Sets      []setCase    `json:"sets"`
		Series    []seriesCase `json:"series"`
		Maps      []mapCase    `json:"maps"`
	}
	numberCase struct {
		Bytes hexBytes `json:"bytes"`
		Valid bool     `json:"valid"`
		Value uint64   `json:"value,string"`
	}
	sumCase struct {
		Domain string    `json:"domain"`
		Data   hexBytes  `json:"data"`
		Sum    mesh.Hash `json:"sum"`
	}
	keyCase struct {
		Seed      mesh.Hash   `json:"seed"`
		Public    keys.Public `json:"public"`
		Digest    mesh.Hash   `json:"digest"`
		Signature hexBytes    `json:"signature"`
		BLS       hexBytes    `json:"bls_signature"`
		VRFProof  hexBytes    `json:"vrf_proof"`
		VRFOutput mesh.Hash   `json:"vrf_output"`
	}
	setCase struct {
		Bytes     hexBytes `json:"bytes"`
		Limit     int      `json:"limit"`
		Valid     bool     `json:"valid"`
		Positions []int    `json:"positions"`
	}
	seriesCase struct {
		Name    string     `json:"name"`
		Batches []hexBytes `json:"batches"`
		Valid   bool       `json:"valid"`
		Codes   []int      `json:"codes"`
	}
	mapCase struct {
		Rows [][2]hexBytes `json:"rows"`
		merkle.Commitment
		Stored hexBytes `json:"stored"`
	}
	headCase struct {
		Name    string              `json:"name"`
		Trusted mesh.Epoch          `json:"trusted"`
		Head    hexBytes            `json:"head"`
		Replace map[string]hexBytes `json:"replace,omitempty"`
		Valid   bool                `json:"valid"`
		Header  *verdict.Header     `json:"header,omitempty"`
		Root    mesh.Hash           `json:"root,omitzero"`
	}
	proofCase struct {
		Name     string          `json:"name"`
		Epoch    mesh.Epoch      `json:"epoch"`
		Question proof.Question  `json:"question"`
		Proof    hexBytes        `json:"proof"`
		Valid    bool            `json:"valid"`
		Answer   json.RawMessage `json:"answer,omitempty"`
	}
	fileCase struct {
		Name  string     `json:"name"`
		Epoch mesh.Epoch `json:"epoch"`
		File  string     `json:"file"`
		Flip  *int       `json:"flip,omitempty"`
		Valid bool       `json:"valid"`
	}
	evidenceCase struct {
		Name     string          `json:"name"`
		Evidence json.RawMessage `json:"evidence"`
		Valid    bool            `json:"valid"`
	}
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// site is the vectors' static mirror, with some files replaced.
type site map[string]hexBytes

func (s site) read(name string) ([]byte, error) {
	if data, ok := s[name]; ok {
		return data, nil
	}
	return os.ReadFile(filepath.Join(vectorDir, "site", name))
}

func (s site) Head(e mesh.Epoch) ([]byte, error) { return s.read(layout.Head(e)) }

func (s site) Charter(hash mesh.Hash) ([]byte, error) { return s.read(layout.Charter(hash)) }

func (s site) genesis() *mesh.Genesis { return must(mesh.ParseGenesis(must(s.read(layout.Genesis)))) }

func (s site) head(e mesh.Epoch) *verdict.Head { return must(verdict.DecodeHead(must(s.Head(e)))) }

func (s site) verifier(e mesh.Epoch) proof.Verifier {
	h := &s.head(e).Header
	charter := must(mesh.DecodeCharter(must(s.Charter(h.Terms.Charter))))
	return proof.Verifier{Header: h, Scope: batch.Scope{Mesh: h.Mesh, Slots: s.genesis().Schedule.Slots, Charter: charter}}
}

func load[T any](tb testing.TB, name string) (v T) {
	if err := json.Unmarshal(must(os.ReadFile(filepath.Join(vectorDir, name))), &v); err != nil {
		tb.Fatal(err)
	}
	return v
}

// undisputed is a field that the first release's answers had only as "contested".
var undisputed = regexp.MustCompile(`"disputed":(false|0),`)

func sameJSON(a []byte, v any) bool {
	var compact bytes.Buffer
	return json.Compact(&compact, a) == nil &&
		bytes.Equal(undisputed.ReplaceAll(compact.Bytes(), nil), undisputed.ReplaceAll(must(json.Marshal(v)), nil))
}

// The vectors are checked as they are in the repository. For a new version of the rules, add a folder with
//
//	go test ./internal/format/proof -run Vectors -write "$PWD/testdata/vectors/rules8"
func TestVectors(t *testing.T) {
	if vectorDir = *writeTo; vectorDir != "" {
		must(0, os.Mkdir(vectorDir, 0o755))
		writeVectors(t)
	}
	for _, vectorDir = range []string{firstVectors, secondVectors, thirdVectors, newestVectors} {
		t.Run(filepath.Base(vectorDir), func(t *testing.T) {
			t.Run("primitives", checkPrimitives)
			t.Run("heads", checkHeads)
			t.Run("proofs", checkProofs)
			t.Run("files", checkFiles)
			t.Run("evidence", checkEvidence)
			t.Run("verdicts", checkVerdicts)
		})
	}
}

// checkVerdicts recomputes each of the site's verdicts from its input set.
func checkVerdicts(t *testing.T) {
	genesis, latest := site{}.genesis(), must(verdict.DecodeHead(must(site{}.read(layout.Latest))))
	store := must(catalog.Open(t.TempDir()))
	must(0, store.Bind(genesis))
	for seq := uint64(1); seq <= latest.After.Catalog.Seq; seq++ {
		must(store.Import(bytes.NewReader(must(site{}.read(layout.Change(seq))))))
	}
	for last := verdict.Origin(genesis); last.Epoch < latest.Epoch; {
		e := last.Epoch + 1
		set := must(inputs.Open(site{}.verifier(e).Scope, must(site{}.read(layout.Inputs(e)))))
		last = must(score.Compute(score.Input{Genesis: genesis, Prev: last, Set: set, Catalogs: store}))
		if !bytes.Equal(last.Encode(), must(site{}.read(layout.Table(e)))) {
			t.Fatalf("verdict %d recomputes to another table", e)
		}
	}
}

func checkPrimitives(t *testing.T) {
	if want := load[json.RawMessage](t, "primitives.json"); !sameJSON(want, makePrimitives(site{}.genesis())) {
		t.Error("hashes, keys or encodings have changed")
	}
	p := load[primitives](t, "primitives.json")
	for _, c := range p.Numbers {
		r := wire.NewReader("number", c.Bytes)
		if got := r.Uint(); (r.Close() == nil) != c.Valid || c.Valid && got != c.Value {
			t.Errorf("%x reads as %d, %v", c.Bytes, got, r.Err())
		}
	}
	for _, c := range p.Series {
		var series []*batch.Batch
		for _, raw := range c.Batches {
			if b, err := batch.Reopen(p.GenesisID, raw); err == nil {
				series = append(series, b)
			}
		}
		if (len(series) == len(c.Batches)) != c.Valid || c.Valid && !slices.Equal(codesOf(batch.ReadLast(series, 0, len(c.Codes))), c.Codes) {
			t.Errorf("%s: %d batches decode, or they read differently", c.Name, len(series))
		}
	}
	for _, c := range p.Sets {
		r := wire.NewReader("set", c.Bytes)
		if got := batch.ReadSet(r, c.Limit); (r.Close() == nil) != c.Valid || c.Valid && got.Len() != len(c.Positions) {
			t.Errorf("%x reads as %d positions, %v", c.Bytes, got.Len(), r.Err())
		}
	}
}

func expect(t *testing.T, name string, valid bool, err error) (ok bool) {
	t.Helper()
	if valid != (err == nil) {
		t.Errorf("%s: valid is %v, and the error is %v", name, valid, err)
	} else if err != nil {
		t.Logf("%s: %v", name, err)
	}
	return valid && err == nil
}

func checkHeads(t *testing.T) {
	for _, c := range load[[]headCase](t, "heads.json") {
		follower := verdict.NewFollower(site{}.genesis())
		trusted := follower.Origin()
		if c.Trusted != 0 {
			trusted = &site{}.head(c.Trusted).Header
		}
		head, err := verdict.DecodeHead(c.Head)
		if err == nil {
			_, err = follower.Follow(trusted, head, site(c.Replace))
		}
		if expect(t, c.Name, c.Valid, err) && (head.Root() != c.Root || !reflect.DeepEqual(&head.Header, c.Header)) {
			t.Errorf("%s: the header is %+v", c.Name, head.Header)
		}
	}
}

func checkProofs(t *testing.T) {
	for _, c := range load[[]proofCase](t, "proofs.json") {
		answer, err := site{}.verifier(c.Epoch).Verify(c.Question, c.Proof)
		if expect(t, c.Name, c.Valid, err) && !sameJSON(c.Answer, answer) {
			t.Errorf("%s: the answer is %s", c.Name, must(json.Marshal(answer)))
		}
	}
}

func checkFiles(t *testing.T) {
	for _, c := range load[[]fileCase](t, "files.json") {
		v, data := site{}.verifier(c.Epoch), must(site{}.read(c.File))
		if c.Flip != nil {
			data[*c.Flip] ^= 1
		}
		var err error
		if filepath.Base(c.File) == "table" {
			_, err = verdict.OpenTable(data, v.Header.Root())
		} else if set, openErr := inputs.Open(v.Scope, data); openErr != nil {
			err = openErr
		} else if set.Root() != v.Header.Inputs {
			err = inputs.ErrWrongSet
		}
		expect(t, c.Name, c.Valid, err)
	}
}

func checkEvidence(t *testing.T) {
	for _, c := range load[[]evidenceCase](t, "evidence.json") {
		_, err := proof.Check(site{}.genesis(), c.Evidence)
		expect(t, c.Name, c.Valid, err)
	}
}
