package inventory

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var hashes = strings.NewReplacer("SHA", "SHA", "HA", strings.Repeat("ab", 32), "HB", strings.Repeat("CD", 32))

func readAll(text string) (got []string, err error) {
	err = Read(iotest.HalfReader(strings.NewReader(text)), func(r Row) error {
		got = append(got, fmt.Sprintf("%x %d %s", r.ID[0], r.Size, r.Provider))
		return nil
	})
	return got, err
}

func TestFilesAsSpreadsheetsSaveThem(t *testing.T) {
	want := []string{"ab 1234567 nörth", "cd 512000 south"}
	for name, text := range map[string]string{
		"plain":           "hash,size,provider\nHA,1234567,nörth\nHB,512000,south\n",
		"no header":       "HA,1234567,nörth\nHB,512000,south",
		"Excel":           "\ufeffHash,Size (bytes),Provider\r\nHA,\"1,234,567\",nörth\r\nHB,\"512,000\",south\r\n,,\r\n",
		"German":          "sep=;\nhash;size;provider\nHA;1.234.567,00;nörth\nHB;512.000;south\n",
		"French":          "hash;size;provider\nHA;1\u202f234\u202f567;nörth\nHB;512\u00a0000;south\n",
		"Mac":             "hash,size,provider\rHA,1234567,nörth\rHB,512000,south\r",
		"title":           "The \"big\" list, 2030\n\nhash,size,provider\nHA,1234567,nörth\n\nHB,512000,south\n",
		"other columns":   "id\tprovider\tnote\tBLAKE3\tbytes\n1\tnörth\t\"two\nlines\"\tHA\t1234567.0\n2\tsouth\t\tHB\t512000\n",
		"spaces":          "hash, size, provider\n HA , 1234567 , \"nörth\"\nHB, 512000, south \n",
		"files joined":    "hash,size,provider\nHA,1234567,nörth\nhash,size,provider\nHB,512000,south\n",
		"JSON Lines":      `{"hash":"HA","size":1234567.000,"provider":"n\u00f6rth"}` + "\r\n\n" + `{"provider":"south","x":[],"size":"512000","Hash":"HB"}`,
		"JSON with a BOM": "\ufeff" + `{"hash":"HA","size":1234567,"provider":"nörth"}` + "\n" + `{"hash":"HB","size":512000,"provider":"south"}`,
	} {
		text = hashes.Replace(text)
		utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.TrimPrefix(text, "\ufeff"))
		for _, text := range []string{text, utf16} {
			if got, err := readAll(text); err != nil || !slices.Equal(got, want) {
				t.Errorf("%s: %q, %v", name, got, err)
			}
		}
	}
}

func TestErrorsNameTheLineAndTheCause(t *testing.T) {
	const header = "hash,size,provider\r\n\r\n"
	for text, want := range map[string]string{
		"":                                          "no header",
		header:                                      "no rows",
		"PK\x03\x04":                                "save the sheet as CSV",
		"[{}]":                                      "JSON array",
		"hash,size,Size\n":                          `line 1: two columns are named "size"`,
		"ab,5,p\nHA,5,p\n":                          `line 1: hash "ab"`,
		header + "HA,1.23457E+11,p":                 `line 3: size "1.23457E+11" may have been rounded`,
		header + "HA,512.000,p":                     "could be 512 or 512000",
		header + "HA,1.5,p":                         `line 3: size "1.5" is not a whole number`,
		header + "HA,0.500,p":                       `line 3: size "0.500" is not a whole number`,
		header + "HA,4 KB,p":                        `line 3: size "4 KB"`,
		header + "HA,-5,p":                          `line 3: size "-5"`,
		header + "HA,0,p":                           "line 3: the size must be 0 for",
		header + "HA,1,024,p":                       "line 3: it has 4 cells",
		header + "HA,5,\"p\nHB,5,p\n":               "line 3: ",
		header + "HA,x,p\nHA,5,p\nHB,,p\n":          `line 5: size ""`,
		header + strings.Repeat("x,1,p\n", 99):      "more lines may be wrong",
		header + strings.Repeat("x", 3*MaxLine):     "line 3 is over the limit",
		`{"hash":"HA","size":1.024}`:                "is not a whole number",
		`{"hash":"HA","size":5}` + "\n{\"hash\":\n": "line 2: not one whole JSON object",
		`{"hash":"HA"}`:                             `line 1: the object needs the keys`,
	} {
		if _, err := readAll(hashes.Replace(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60q: want %q, got %v", text, want, err)
		}
	}
}

func TestAFileThatIsCutShortGivesNoWrongSize(t *testing.T) {
	for _, start := range []string{"hash,size,provider\n", "hash,size,provider\r\nHB,7,p\r\n", "HB,7,p\n"} {
		whole := hashes.Replace(start + "HA,123456,\"p\"\n")
		for end := strings.LastIndex(whole, "123456"); end <= len(whole); end++ {
			if got, err := readAll(whole[:end]); err == nil && !strings.HasPrefix(got[len(got)-1], "ab 123456 ") {
				t.Errorf("%q gives %q", whole[:end], got)
			}
		}
	}
	for _, text := range []string{"hash,size,provider\nHB,7,p\nHA,5\n", "hash,size,provider\nHB,7\nHA,5", "hash,size\nHB,7\nHA,5"} {
		if got, err := readAll(hashes.Replace(text)); err != nil || len(got) != 2 {
			t.Errorf("%q gives %q, %v", text, got, err)
		}
	}
}

func TestSorterGroupsLikeAMap(t *testing.T) {
	r, s := rand.New(rand.NewPCG(1, 1)), NewSorter(t.TempDir())
	defer s.Close()
	want := map[mesh.ItemID]catalog.Item{}
	for line := range 20_000 {
		id, p := mesh.ItemID{byte(r.Int()), 31: byte(r.IntN(20))}, mesh.ProviderID(r.IntN(6))
		it := catalog.Item{ID: id, Size: 1 + uint64(id[0])<<32, Holders: want[id].Holders}
		if _, holds := it.Holder(p); !holds {
			it.Holders = append(it.Holders, catalog.Holder{Provider: p})
		}
		want[id] = it
		if err := s.Add(Row{Line: line, ID: id, Size: it.Size}, p); err != nil {
			t.Fatal(err)
		}
	}
	var ids []mesh.ItemID
	err := s.Items(func(it catalog.Item, _ int) error {
		if ids = append(ids, it.ID); !reflect.DeepEqual(it, want[it.ID]) {
			t.Fatalf("got %v, want %v", it, want[it.ID])
		}
		return nil
	})
	if err != nil || len(ids) != len(want) || !slices.IsSortedFunc(ids, catalog.CompareIDs) {
		t.Errorf("%d items of %d, sorted or not: %v", len(ids), len(want), err)
	}
}

func TestNamesSurviveWritingAndAreNeverFormulas(t *testing.T) {
	for _, asJSON := range []bool{false, true} {
		for _, name := range []string{"=1+1", "'=1+1", "'t Zolder", `a,"b"`, "007"} {
			var text strings.Builder
			w := NewWriter(&text, asJSON)
			if w.Write(mesh.ItemID{1}, 5, name) != nil || w.Flush() != nil || !asJSON && strings.Contains(text.String(), `,"=`) {
				t.Fatal(text.String())
			}
			if got, err := readAll(text.String()); err != nil || got[0] != "1 5 "+name {
				t.Errorf("%q came back as %q (%v)", name, got, err)
			}
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(hashes.Replace("t\nhash;size;provider\nHA;1.024;\"a;b\"\n"))
	f.Add(hashes.Replace(`{"hash":"HA","size":5,"provider":"p"}`))
	f.Fuzz(func(t *testing.T, text string) {
		var first, second []Row
		var written bytes.Buffer
		w := NewWriter(&written, false)
		err := Read(strings.NewReader(text), func(r Row) error {
			first = append(first, Row{ID: r.ID, Size: r.Size})
			return w.Write(r.ID, r.Size, "p")
		})
		if err != nil || w.Flush() != nil {
			return
		}
		err = Read(&written, func(r Row) error { second = append(second, Row{ID: r.ID, Size: r.Size}); return nil })
		if err != nil || !slices.Equal(first, second) {
			t.Errorf("read %v, and after writing it %v (%v)", first, second, err)
		}
	})
}

func TestHashesOfAnotherAlgorithmAreRefused(t *testing.T) {
	for text, refused := range map[string]bool{
		"hash,size,algorithm\nHA,1,sha256\n":                                    true,
		"Hash Type;hash;size\nwhirlpool;HA;1\n":                                 true,
		"hash,size,type\nHA,1,Sha-256\n":                                        true,
		"# made with sha256sum\nhash,size\nHA,1\n":                              true,
		"Hash (Sha3-256),size\nHA,1\n":                                          true,
		`{"hash":"HA","size":1,"alg":"blake2b"}`:                                true,
		"hash,size,fixity_type\nHA,1,SHA256\n":                                  true,
		"hash,size,hash format\nHA,1,SHA256\n":                                  true,
		"ChecksumSHA256 report\nhash,size\nHA,1\n":                              true,
		"ChecksumSha1 report\nhash,size\nHA,1\n":                                true,
		"SHA\u2011256\nhash,size\nHA,1\n":                                       true,
		`{"hash":"HA","size":1,"algorithm":{"name":"sha256"}}`:                  true,
		`{"hash":"HA","size":1,"algorithms":["whirlpool"]}`:                     true,
		`{"hash":"HA","size":1,"fixity":{"type":"sha256"}}`:                     true,
		`{"hash":"HA","size":1,"algorithm":{"name":"BLAKE3","encoding":"hex"}}`: false,
		`{"hash":"HA","size":1,"checksum":{"type":"sha256","value":"HB"}}`:      false,
		"hash,size,hash format\nHA,1,hex\n":                                     false,
		"hash,size,algorithm\nHA,1,BLAKE3\nHB,2,\n":                             false,
		"hash,sha256,size,type\nHA,HB,1,video\n":                                false,
		"Moved from MD5\nblake3,size\nHA,1\n":                                   false,
		"Natasha 2030\nhash,size,name\nHA,1,md5.txt\n":                          false,
	} {
		if _, err := readAll(hashes.Replace(text)); (err != nil) != refused || refused && !strings.Contains(err.Error(), "its BLAKE3 hash") {
			t.Errorf("%q: %v", text, err)
		}
	}
}

// endless repeats one byte.
type endless byte

func (e endless) Read(b []byte) (int, error) {
	for i := range b {
		b[i] = byte(e)
	}
	return len(b), nil
}

func TestAQuoteThatIsNeverClosedEndsTheReading(t *testing.T) {
	err := Read(io.MultiReader(strings.NewReader("hash,size\n\""), endless('\n')), func(Row) error { return nil })
	if !strings.Contains(fmt.Sprint(err), "line 2: a quote is never closed") {
		t.Errorf("got %v", err)
	}
}

// wantRead checks, for each text, its rows or else a part of its error.
func wantRead(t *testing.T, cases map[string]string) {
	t.Helper()
	for text, want := range cases {
		got, err := readAll(hashes.Replace(text))
		if err == nil && fmt.Sprint(got) != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q: want %q, got %q, %v", text, want, got, err)
		}
	}
}

func TestAStrayQuoteSwallowsNoRow(t *testing.T) {
	wantRead(t, map[string]string{
		"\"Attic\nhash,size,provider,name\nHA,5,p,12\"\nHB,7,p,z\n":        "line 3: bare \"",
		"\"Attic\nhash,size,provider,name\nHA,5,p,x\nHB,7,p,z\n":           "[ab 5 p cd 7 p]",
		"\"Attic\nlist\"\nhash,size,provider\nHA,5,p\n":                    "[ab 5 p]",
		"hash,size,provider,name\nHA,5,p,\"x\nHB,7,p,12\"\n":               "line 2: a quote",
		"hash,size,provider,name\nHA,5,p,\"it was\nHB\nonce\"\nHB,7,p,z\n": "[ab 5 p cd 7 p]",
	})
}

func TestSizesInAnotherUnitAreRefused(t *testing.T) {
	wantRead(t, map[string]string{
		"hash,size,unit\nHA,5,MB\n":                  `line 2: it says that the sizes are in "MB"`,
		"hash,size,Size units\nHA,5,kilobytes\n":     `are in "kilobytes"`,
		`{"hash":"HA","size":5,"unit":"KiB"}`:        `are in "KiB"`,
		"Sizes in KiB\nhash,size\nHA,5\n":            `are in "KiB"`,
		"All sizes are in MB.\nhash,size\nHA,5\n":    `are in "MB"`,
		"Unit: GB\nhash,size\nHA,5\n":                `are in "GB"`,
		"hash,size,unit\nHA,5,B\nHB,7,rack 3\n":      "[ab 5  cd 7 ]",
		"Total size (GB): 4\nhash,size\nHA,5\n":      "[ab 5 ]",
		"Held in GB, size 4 TB\nhash,size\nHA,5\n":   "[ab 5 ]",
		"Disk sizes in TB: 4, 8\nhash,bytes\nHA,5\n": "[ab 5 ]",
	})
}

func TestASizeThatItsCommaSplitIsRefused(t *testing.T) {
	const header = "hash,provider,size,more\n"
	wantRead(t, map[string]string{
		header + "HA,p,1,024\n":                "line 2: its size could be 1 or 1,024",
		header + "HB,p,5000,x\nHA,p,1,234\n":   "line 3: its size could be 1 or 1,234",
		header + "HB,p,5000,7\nHA,p,1,234,\n":  "line 3: its size could be 1 or 1,234",
		header + "HA,p,512,644\nHB,p,5000,644": "[ab 512 p cd 5000 p]",
		header + "HA,p,\"512\",644\n":          "[ab 512 p]",
		"hash;size;mode\nHA;512;644\n":         "[ab 512 ]",
		"hash,size,provider\nHA,512,007\n":     "[ab 512 007]",
	})
}

func TestARowAboveTheHeaderIsNoTitle(t *testing.T) {
	for _, text := range []string{
		"attic,HA,5\nprovider,hash,size\nsouth,HB,6\n",
		"\"a, b\";\"HA\";5\npath;hash;size\nz;HB;6\n",
	} {
		if got, err := readAll(hashes.Replace(text)); err == nil || !strings.Contains(err.Error(), "put the header first") {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
}

func TestAQuoteBeforeTheHashSwallowsNoRow(t *testing.T) {
	got, err := readAll(hashes.Replace("name,hash,size\n\"Live at the Forum,HA,5\nsingle 12\",HB,6\n"))
	if err == nil || !strings.Contains(err.Error(), "a quote") {
		t.Errorf("got %q, %v", got, err)
	}
}
