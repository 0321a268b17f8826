package checksums

import (
	"crypto/md5"
	"crypto/sha256"
	"crypto/sha512"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"strings"
	"testing"
	"testing/fstest"

	"golang.org/x/text/encoding/unicode"
	"lukechampine.com/blake3"
)

// folder has each file's text by its path. The texts below stand for their checksums as {sha256 one} and so on.
var folder = map[string]string{"a.txt": "one", "sub/Müller, 50%.txt": "two"}

func withSums(text string) string {
	for _, data := range []string{"one", "two"} {
		for name, sum := range map[string]any{
			"md5": md5.Sum([]byte(data)), "sha256": sha256.Sum256([]byte(data)), "sha512": sha512.Sum512([]byte(data)), "blake3": blake3.Sum256([]byte(data)),
		} {
			text = strings.NewReplacer("{"+name+" "+data+"}", fmt.Sprintf("%x", sum), "{"+strings.ToUpper(name)+" "+data+"}", fmt.Sprintf("%X", sum)).Replace(text)
		}
	}
	return text
}

func readList(name, text string) (*Manifest, error) {
	has := func(path string) bool { _, found := folder[path]; return found }
	return List{Name: name, Folder: "/staging/d", Own: "SUMS", Has: has}.Read(strings.NewReader(text))
}

// verify returns the first fault of some files.
func verify(m *Manifest, files map[string]string) error {
	for path, text := range files {
		check, err := m.Check(path, uint64(len(text)))
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		_, _ = io.WriteString(check, text)
		if got, err := check.Finish(); err != nil || got.SHA256 != sha256.Sum256([]byte(text)) {
			return fmt.Errorf("%s: %x, %w", path, got.SHA256, err)
		}
	}
	if missing := m.Missing(); len(missing) > 0 {
		return fmt.Errorf("missing %q", missing)
	}
	return m.CheckTotals()
}

func TestListsAsToolsWriteThemPassOnlyTheRightBytes(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(withSums("{sha256 one}  a.txt\r\n{sha256 two}  sub\\Müller, 50%.txt\r\n"))
	for name, text := range map[string]string{
		"sha256sum":         "{sha256 one}  a.txt\n{sha256 two} *./sub/Müller, 50%.txt",
		"with its own name": "# made today\n\n{md5 two}  SUMS\n{md5 one}  a.txt\n{sha512 two}  sub/Müller, 50%.txt\n",
		"from outside":      "{sha256 one}  d/a.txt\r{sha256 two}\t/staging/d/sub/Müller, 50%.txt \r",
		"from a Mac":        "SHA256 (a.txt) = {sha256 one}\nSHA2-512(sub/Mu\u0308ller, 50%.txt)= {sha512 two}\n",
		"B3SUMS":            "{blake3 one}  a.txt\n{blake3 two}  sub/Müller, 50%.txt\n",
		"with --zero":       "{sha256 one}  a.txt\x00{sha256 two}  sub/Müller, 50%.txt\x00",
		"another machine's": "Algorithm,Hash,Path\nMD5,{MD5 one},C:\\Users\\ann\\d\\a.txt\nMD5,{MD5 two},\"/home/ann/d/sub/Müller, 50%.txt\"\n",
		"both spellings":    "{md5 one}  a.txt\n{md5 two}  sub/Müller, 50%.txt\n{md5 two}  sub/Mu\u0308ller, 50%.txt\n",
		"DROID":             "FILE_PATH,TYPE,MD5_HASH\n/in/d/sub,Folder,\n/in/d/a.txt,File,{md5 one}\n\"/in/d/sub/Müller, 50%.txt\",File,{md5 two}\n",
		"hashdeep":          "%%%% HASHDEEP-1.0\n%%%% size,md5,filename\n## $ hashdeep -r d\n##\n3,{md5 one},d/a.txt\n3,{md5 two},\"d/sub/Müller, 50%.txt\"\n",
		"a long title":      "path,MD5 hash value\na.txt,{md5 one}\n\"sub/Müller, 50%.txt\",{md5 two}\n",
		"from Windows":      utf16,
		"a spreadsheet":     "\ufeffDeposit 114\n\nFile name;Size;MD5 checksum;SHA-256\na.txt;3;{md5 one};\n;;;\nsub/Müller, 50%.txt;3;{md5 two};{sha256 two}\n",
		"PowerShell":        "#TYPE FileHashInfo\r\n\"Algorithm\",\"Hash\",\"Path\"\r\n\"SHA256\",\"{SHA256 one}\",\"a.txt\"\r\n\"MD5\",\"{MD5 two}\",\"sub\\Müller, 50%.txt\"\r\n",
	} {
		for _, first := range []string{"one", "One"} {
			files := maps.Clone(folder)
			files["a.txt"] = first
			m, err := readList(name, withSums(text))
			if err != nil {
				t.Errorf("%s: %v", name, err)
			} else if err := verify(m, files); (err == nil) != (first == "one") {
				t.Errorf("%s, with %q: %v", name, first, err)
			}
		}
	}
}

func TestAnEscapedNameIsReadAsSha256sumMeansIt(t *testing.T) {
	m, err := readList("SUMS", withSums(`\{sha256 one}  back\\slash\nand line`))
	if err = errors.Join(err, verify(m, map[string]string{"back\\slash\nand line": "one"})); err != nil {
		t.Error(err)
	}
}

func TestANameThatCanBeReadInTwoWaysIsReadAsTheListMeansIt(t *testing.T) {
	files := map[string]string{"README": "one", "d/README": "two", "Icon\r": "one"}
	has := func(path string) bool { return files[path] != "" || path == "d" }
	for _, text := range []string{
		"{md5 one}  README\n{md5 two}  d/README\n{md5 one}  Icon\r\n",
		"{md5 one}  d/README\n{md5 two}  d/d/README\n{md5 one}  d/Icon\r\n",
	} {
		m, err := List{Name: "SUMS", Folder: "/staging/d", Has: has}.Read(strings.NewReader(withSums(text)))
		if err == nil {
			err = verify(m, files)
		}
		if err != nil {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestAMalformedListNamesItsLine(t *testing.T) {
	for text, want := range map[string]string{
		"":                                         "SUMS: it has no checksums",
		"{md5 one}  a.txt\nrubbish":                "SUMS: line 2: \"rubbish\" is not",
		"{md5 one}ab  a.txt":                       "line 1: \"f97c5d29941bfb1b2fdab0874906ab82ab\" is not a checksum",
		"{md5 one}  ../a.txt":                      "not the path of a file inside",
		"{md5 one}  /etc/passwd":                   "not the path of a file inside",
		"{md5 one}  a.txt\n\n{md5 two}  ./a.txt":   "line 3: \"a.txt\" has two different",
		"CRC32 (a.txt) = 12345678":                 "\"CRC32\" is not among",
		"title\npath,sha256\na.txt,{md5 one}":      "line 3: \"f97c5d29941bfb1b2fdab0874906ab82\" is not a checksum of sha256",
		"path,md5\na.txt,{md5 one}\nb.txt,\nc,\"x": "line 3: \"b.txt\" has no checksum",
	} {
		if _, err := readList("SUMS", withSums(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

// checkBag returns the first fault of a sound bag with some files replaced. An empty text takes one away.
func checkBag(edits map[string]string) error {
	files := map[string]string{
		"bagit.txt": "BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n", "data/a.txt": "one", "data/ü 50%\n": "two",
		"manifest-md5.txt": "{md5 one} data/a.txt\n{md5 two}  data/ü 50%25%0A\n", "bag-info.txt": "Note: long\n  and folded\nPayload-Oxum: 6.2\n",
	}
	maps.Copy(files, edits)
	maps.DeleteFunc(files, func(_, text string) bool { return text == "" })
	bag := fstest.MapFS{}
	for path, text := range files {
		files[path] = withSums(text)
		bag[path] = &fstest.MapFile{Data: []byte(files[path])}
	}
	m, err := ReadBag(bag)
	if err != nil {
		return err
	}
	return verify(m, files)
}

func TestABagIsValidAsItsRFCSays(t *testing.T) {
	const old = "BagIt-Version: 0.97\r\nTag-File-Character-Encoding: ISO-8859-1"
	for _, c := range []struct {
		edits map[string]string
		fault string
	}{
		{nil, ""},
		{map[string]string{"manifest-md5.txt": "{MD5 one} *./data/a.txt \r\n{md5 two}\tdata/ü 50%%0A"}, ""},
		{map[string]string{"bagit.txt": old, "manifest-md5.txt": "{md5 one} data/a.txt", "manifest-sha256.txt": "{sha256 two} data/\xfc 50%%0A"}, ""},
		{map[string]string{"other/notes": "one", "tagmanifest-sha512.txt": "{sha512 one} other/notes", "bag-info.txt": ""}, ""},
		{map[string]string{"manifest-sha256.txt": "{sha256 one} data/a.txt"}, "manifest-sha256.txt lacks \"data/ü"},
		{map[string]string{"manifest-sha256.txt": "{sha256 two} data/a.txt\n{sha256 two} data/ü 50%25%0A"}, "manifest-sha256.txt says"},
		{map[string]string{"other/notes": "two", "tagmanifest-md5.txt": "{md5 one} other/notes"}, "other/notes"},
		{map[string]string{"tagmanifest-md5.txt": "{md5 one} data/a.txt"}, "tagmanifest-md5.txt: line 1"},
		{map[string]string{"manifest-md5.txt": "{md5 one} data/../bagit.txt"}, "manifest-md5.txt: line 1"},
		{map[string]string{"manifest-md5.txt": "{sha256 one} data/a.txt"}, "not a checksum of md5"},
		{map[string]string{"manifest-crc32.txt": "12345678 data/a.txt"}, "manifest-crc32.txt cannot be checked"},
		{map[string]string{"manifest-md5.txt": ""}, "no payload manifest"},
		{map[string]string{"data/extra": "one"}, "data/extra"},
		{map[string]string{"data/a.txt": "", "fetch.txt": "https://example.org/a 3 data/a.txt"}, "missing [\"data/a.txt\"]"},
		{map[string]string{"data/a.txt": "", "data/ü 50%\n": ""}, "no folder data"},
		{map[string]string{"bag-info.txt": "Payload-Oxum: 7.2"}, "7 bytes in 2 files, and it has 6 in 2"},
		{map[string]string{"fetch.txt": "https://example.org/a - data/a.txt"}, ""},
		{map[string]string{"fetch.txt": "https://example.org/b 3 data/never"}, "fetch.txt: line 1: \"data/never\" is part of the payload"},
		{map[string]string{"fetch.txt": "https://example.org/b 3 data/../../x"}, "not the path of a file in data/"},
		{map[string]string{"fetch.txt": "https://example.org/b 3 ~/x"}, "not the path of a file in data/"},
		{map[string]string{"fetch.txt": "data/a.txt"}, "not a URL, a length and a path"},
		{map[string]string{"bagit.txt": "BagIt-Version: 0.95\nTag-File-Character-Encoding: UTF-8", "package-info.txt": "Payload-Oxum: 25.5"}, "package-info.txt says"},
		{map[string]string{"bagit.txt": "\ufeff" + old}, "byte-order mark"},
		{map[string]string{"bagit.txt": "BagIt-Version : 1.0\nTag-File-Character-Encoding : UTF-8"}, "blank before its colon"},
		{map[string]string{"manifest-md5.txt": "{md5 one} data/a.txt\n{md5 one} data/a.txt\n{md5 two} data/ü 50%25%0A"}, "listed twice"},
		{map[string]string{"manifest-md5.txt": "{md5 one} data/a.txt\n{md5 two} data/u\u0308 50%25%0A\n{md5 two} data/ü 50%25%0A"}, ""},
		{map[string]string{"manifest-md5.txt": "{md5 one} data/a.txt\n{md5 one} data/u\u0308 50%25%0A\n{md5 two} data/ü 50%25%0A"}, "missing"},
		{map[string]string{"bag-info.txt": "Note: " + strings.Repeat("word ", 20_000)}, ""},
		{map[string]string{"bag-info.txt": "Payload-Oxum: many"}, "bag-info.txt"},
		{map[string]string{"bagit.txt": ""}, "no bagit.txt"},
		{map[string]string{"bagit.txt": "BagIt-Version: 2.0\nTag-File-Character-Encoding: UTF-8"}, "BagIt-Version"},
		{map[string]string{"bagit.txt": "BagIt-Version: 1.0"}, "Tag-File-Character-Encoding"},
	} {
		if err := checkBag(c.edits); (err == nil) != (c.fault == "") || err != nil && !strings.Contains(err.Error(), c.fault) {
			t.Errorf("%q gives %v, want %q", c.edits, err, c.fault)
		}
	}
}

func TestABagWhosePayloadIsOnlyALinkIsRefused(t *testing.T) {
	_, err := ReadBag(fstest.MapFS{
		"bagit.txt": {Data: []byte("BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n")}, "manifest-md5.txt": {},
		"data": {Data: []byte("elsewhere"), Mode: fs.ModeSymlink}, "elsewhere/scan": {},
	})
	if err == nil {
		t.Error("it is taken")
	}
}

func FuzzNoManifestReachesOutsideItsFolder(f *testing.F) {
	f.Add(withSums("{md5 one}  data/a.txt\n"))
	f.Add(withSums("path;md5\n../x;{md5 one}\n"))
	f.Fuzz(func(t *testing.T, text string) {
		for _, name := range []string{"bagit.txt", "manifest-md5.txt", "bag-info.txt"} {
			_ = checkBag(map[string]string{name: text}) // it must only not panic
		}
		m, err := readList("SUMS", text)
		if err != nil {
			return
		}
		for _, path := range m.Missing() {
			if strings.HasPrefix(path, "/") || strings.Contains("/"+path+"/", "/../") {
				t.Errorf("it lists %q", path)
			}
		}
	})
}
