package intake

import (
	"archive/zip"
	"bytes"
	"compress/zlib"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/ulikunitz/xz"
	"github.com/ulikunitz/xz/lzma"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

func inBase64(data []byte, width int, lineEnd string) []byte {
	return bytes.Join(slices.Collect(slices.Chunk(base64.StdEncoding.AppendEncode(nil, data), width)), []byte(lineEnd))
}

func zlibbed(data []byte) []byte {
	var out bytes.Buffer
	w := zlib.NewWriter(&out)
	must(w.Write(data))
	must(0, w.Close())
	return out.Bytes()
}

func lzmaFile(data []byte, withSize bool) []byte {
	var out bytes.Buffer
	config := lzma.WriterConfig{DictCap: 4096}
	if withSize {
		config.Size = int64(len(data))
	}
	w := must(config.NewWriter(&out))
	must(w.Write(data))
	must(0, w.Close())
	return out.Bytes()
}

func gitObject(data []byte) []byte {
	return zlibbed(fmt.Appendf(nil, "blob %d\x00%s", len(data), data))
}

// gitPack has a commit, a difference of each kind, and then data. The search ignores the sizes.
func gitPack(data []byte) []byte {
	other := zlibbed([]byte("other"))
	return slices.Concat([]byte("PACK\x00\x00\x00\x02\x00\x00\x00\x04\x15"), other, []byte("\x65\x81\x01"), other,
		[]byte("\x75twenty bytes of hash"), other, []byte("\xb5\x0b"), zlibbed(data))
}

func TestAKeyIsFoundInBase64AndGitWhereverAReadEnds(t *testing.T) {
	key, small := keyFile(t), xz.WriterConfig{DictCap: 4096}
	for name, encode := range map[string]func([]byte) []byte{
		"base64":       func(d []byte) []byte { return inBase64(d, 76, "\n") },
		"base64 at 70": func(d []byte) []byte { return inBase64(d, 70, "\n") },
		"gzip at 61, after a path": func(d []byte) []byte {
			return fmt.Appendf(nil, "/home/%045d\n%s\n", 1, inBase64(gzipped(9, d), 61, "\r\n"))
		},
		"values with no padding": func(d []byte) []byte {
			return fmt.Appendf(nil, "%s\n%s\n", base64.RawURLEncoding.EncodeToString(bytes.Repeat([]byte("other"), 200)), base64.RawURLEncoding.EncodeToString(d))
		},
		"lzma":                 func(d []byte) []byte { return lzmaFile(d, false) },
		"tar.lzma with a size": func(d []byte) []byte { return lzmaFile(tarred(d), true) },
		"lzma in tar":          func(d []byte) []byte { return tarred(lzmaFile(d, false))[:1024] },
		"lzma in zip":          func(d []byte) []byte { return zipped(zip.Store, lzmaFile(d, false)) },
		"base64 twice":         func(d []byte) []byte { return inBase64(inBase64(d, 76, "\n"), 64, "\n") },
		"a variable":           func(d []byte) []byte { return fmt.Appendf(nil, "A=%065d\nKEY=%s\n", 1, inBase64(d, 999, "")) },
		"indented YAML":        func(d []byte) []byte { return fmt.Appendf(nil, "key: |\n  %s\n", inBase64(d, 60, "\n  ")) },
		"lines in JSON":        func(d []byte) []byte { return must(json.Marshal(string(inBase64(d, 76, "\r\n")))) },
		"a mailed zip": func(d []byte) []byte {
			return fmt.Appendf(nil, "base64\r\n\r\n%s", inBase64(zipped(zip.Deflate, d), 76, "\r\n"))
		},
		"base64 of tar":    func(d []byte) []byte { return inBase64(tarred(d)[:1024], 76, "\n") },
		"base64 for URLs":  func(d []byte) []byte { return base64.RawURLEncoding.AppendEncode(nil, gzipped(9, d)) },
		"a Git object":     gitObject,
		"an object in tar": func(d []byte) []byte { return tarred(gitObject(d))[:1024] },
		"an object in zip": func(d []byte) []byte { return zipped(zip.Store, gitObject(d)) },
		"a Git pack":       gitPack,
		"base64 in a pack": func(d []byte) []byte { return gitPack(inBase64(d, 76, "\n")) },
		"two xz streams":   func(d []byte) []byte { return slices.Concat(xzed(small, d[:60]), xzed(small, d[60:])) },
	} {
		data := encode(key)
		for cut := range len(data) {
			in := io.MultiReader(bytes.NewReader(data[:cut]), bytes.NewReader(data[cut:]))
			if _, err := Hash(in, uint64(len(data)), nil); !errors.Is(err, ErrSecretKey) {
				t.Errorf("%s, with a read that ends at %d: got %v", name, cut, err)
				break
			}
		}
		if err := hash(encode(bytes.ReplaceAll(key, []byte("secret"), []byte("public")))); err != nil {
			t.Errorf("%s with no key: %v", name, err)
		}
	}
}

// Zeros give lines with no small letter, and the key may begin in one of those.
func TestAKeyIsFoundInBase64AfterAnyNumberOfZeros(t *testing.T) {
	key := keyFile(t)
	packed := gzipped(9, key)
	for _, width := range []int{64, 70, 75, 76, 78} {
		for zeros := range 180 {
			for _, more := range []int{0, base64Chunk / 2} {
				for _, data := range [][]byte{key, packed} {
					if err := hash(inBase64(append(make([]byte, zeros+more), data...), width, "\n")); !errors.Is(err, ErrSecretKey) {
						t.Fatalf("%d letters a line, after %d zeros: got %v", width, zeros+more, err)
					}
				}
			}
		}
		for _, before := range []string{strings.Repeat("A", width+1), strings.Repeat("A", width) + "\n> a note of the key"} {
			if err := hash(fmt.Appendf(nil, "%s\n%s\n", before, inBase64(packed, width, "\n"))); !errors.Is(err, ErrSecretKey) {
				t.Errorf("%d letters a line, after %q: got %v", width, before, err)
			}
		}
	}
}

func TestNoWindowIsAllocatedForWhatOnlyLooksLikeAnLZMAFileOrIsASmallOne(t *testing.T) {
	const window, blocks = 8 << 20, 32
	var table, small []byte
	for row := range int32(blocks * tarBlock / 32) {
		table = must(binary.Append(table, binary.LittleEndian, []int32{defaultLZMAProperties, 1, row%100 + 9, 0, 1, 0, 0, 0}))
	}
	for range blocks {
		file := append(lzmaFile([]byte("a note"), false), make([]byte, tarBlock)...)[:tarBlock]
		binary.LittleEndian.PutUint32(file[1:], window)
		small = append(small, file...)
	}
	for name, data := range map[string][]byte{"a table": table, "small files": small} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := hash(data)
		if runtime.ReadMemStats(&after); err != nil || after.TotalAlloc-before.TotalAlloc > window*blocks/8 {
			t.Errorf("%s: got %v, with %d bytes allocated", name, err, after.TotalAlloc-before.TotalAlloc)
		}
	}
}

func TestAKeyIsFoundAtAnyDepthOfAnLZMAFile(t *testing.T) {
	text := noise(rand.New(rand.NewPCG(4, 4)), 3*lzma.MinDictCap)
	for length := 0; length < len(text); length += 97 {
		for _, start := range [][]byte{text[:length], bytes.Repeat([]byte("a"), length)} {
			if err := hash(lzmaFile(slices.Concat(start, keyFile(t)), length%2 == 0)); !errors.Is(err, ErrSecretKey) {
				t.Fatalf("a key after %d bytes: got %v", length, err)
			}
		}
	}
}

func TestRegularDataThatLooksLikeGitObjectsIsNotRefused(t *testing.T) {
	r := rand.New(rand.NewPCG(3, 3))
	for range 300 {
		record := slices.Concat([]byte{zlibDeflate, 1}, noise(r, 4<<r.IntN(4)-2))
		if err := hash(bytes.Repeat(record, 256<<10/len(record))); err != nil {
			t.Fatalf("records of %x: %v", record, err)
		}
	}
}

func TestPackingThatCannotBeReadIsRefusedOnlyWhereAFileBegins(t *testing.T) {
	rar, legacyLZ4 := []byte("Rar!\x1a\x07\x01\x00 packed"), []byte("\x02\x21\x4c\x18 packed")
	for name, data := range map[string][]byte{
		"RAR": rar, "RAR in tar": tarred([]byte("notes"), rar), "RAR in zip": zipped(zip.Deflate, rar),
		"lz4's legacy format": legacyLZ4, "zstd with a dictionary": []byte(zstdSignature + "\x21\x07\x04\x21\x00\x00text"),
	} {
		if err := hash(data); !errors.Is(err, ErrUnknownPacking) {
			t.Errorf("%s: got %v", name, err)
		}
	}
	if err := hash(slices.Concat([]byte("A list of signatures: "), rar, legacyLZ4)); err != nil {
		t.Errorf("signatures in a text: got %v", err)
	}
}

func TestOrdinaryFilesAreNotTakenForPackedOnes(t *testing.T) {
	if err := hash([]byte("hsqs" + string(make([]byte, 24)) + "\x04\x00\x00\x00 packed")); !errors.Is(err, ErrUnknownPacking) {
		t.Errorf("a SquashFS image: got %v", err)
	}
	for _, text := range []string{"hsqsaagllk\n", "hsqsaagllkmvlspadktnvkaawgkvgahageygaealermf\n"} {
		if err := hash([]byte(text)); err != nil {
			t.Errorf("%q: got %v", text, err)
		}
	}
	for name, isVolume := range map[string]bool{"a.zip.002": true, "a.7z.1000": true, "a.zip.2024": false, "a.zip.20240131": false} {
		if err := CheckName(name); (err != nil) != isVolume {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// No list of encodings is complete. See journal/decisions/searching-compressed-data.md.
//
// Known issue (harm): `import` publishes a secret under compression that has no signature, such as Brotli or bare deflate.
// So it does if the secret is in the last block of a file that was cut short, or if a Git pack has it only as its difference from a file with no key.
// That exposes the key of a provider, auditor or client, or a recovery phrase that was saved in a file. An archive's working key is exposed only together with its wrapping secret, and the root can undo what it signs.
// To avoid it: Keep keys, and backups of them, out of the folders that you import.
func TestKnownBugAKeyUnderCompressionWithNoSignatureIsNotFound(t *testing.T) {
	const gzipHeader = 10
	knownbug.Expect(t, hash(gzipped(9, bytes.Repeat(keyFile(t), 2))[gzipHeader:]) == nil, "the file is accepted")
}
