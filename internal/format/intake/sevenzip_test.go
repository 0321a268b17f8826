package intake

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ulikunitz/xz/lzma"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// search7z searches the start of a long 7z file, with only the least window free.
func search7z(start []byte) *search {
	fields := append(binary.LittleEndian.AppendUint64(nil, 1<<30), make([]byte, 12)...)
	header := binary.LittleEndian.AppendUint32([]byte(sevenZipSignature+"\x00\x04"), crc32.ChecksumIEEE(fields))
	l := &layer{search: newSearch(0)}
	l.windows = windowMemory
	l.write(slices.Concat(header, fields, start))
	l.end()
	return l.search
}

func TestStoredZerosInA7zFileAreNotTakenForLZMA(t *testing.T) {
	if s := search7z(make([]byte, 100_000)); s.result != nil || baseBudget-s.budget > 1000 {
		t.Errorf("got %v after %d bytes of work", s.result, baseBudget-s.budget)
	}
}

func TestA7zFileThatIsCutShortIsRefusedOnlyIfItNeedsALargerWindow(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	repeated := noise(r, 4<<10)
	for want, again := range map[error][]byte{nil: nil, ErrUnsearchable: repeated} {
		var packed bytes.Buffer
		w := must(lzma.NewWriter2(&packed))
		must(w.Write(slices.Concat(repeated, make([]byte, minWindow+64<<10), again, noise(r, 100<<10))))
		must(0, w.Close())
		if got := search7z(packed.Bytes()[:packed.Len()-1000]).result; !errors.Is(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

// The files have a note and then a key with a seed of zeros. See journal/bugs/keys/key-in-lz4-and-7z.md.
//
// Known issue (harm): `import` publishes a secret that a `.7z` file has after a stored or LZMA stream, as when it was added later, or in a volume after the first.
// That exposes the key of a provider, auditor or client, or a recovery phrase that was saved in a file. An archive's working key is exposed only together with its wrapping secret, and the root can undo what it signs.
// To avoid it: Keep keys, and backups of them, out of the folders that you import.
func TestKnownBugAKeyInALaterStreamOfA7zFileIsNotFound(t *testing.T) {
	missed := 0
	for _, file := range []string{
		"377abcaf271c00046b4f83fc6e00000000000000200000000000000019fe499700371bcaeee65a3d8d0000003d888a6693c917a77a45fe6544fc4bfbb9f154a44f8621323e0c000000813307ae3198f7a08a987baf187934a5003d74b2e7c17bd739fadd3a32c674a8ab3e1ac70f5bc4790f035739d7c651df9682679699299f175d52fbe81cc57aad28ca04000017062701094700070b01000123030101055d001000000c560a011ad0ff110000", // -m0=lzma -ms=off
		"377abcaf271c0004bced1ac56b0000000000000020000000000000000e5debd56e6f7465730ae00052001b5d003d888a6693c917a77a45fe6544fc4bfbb9f154a44f8621323e0c00000000813307ae31988ab115da6ff4ba029b41b75984dc1da94dd4917f985edb6044345239e363306c14ff475d05ee95b9b959d85b2563f6718f381405add484c69c0017062901094200070b01000123030101055d001000000c460a0163c31fc10000",       // -mx0, then the default
	} {
		if hash(must(hex.DecodeString(file))) == nil {
			missed++
		}
	}
	knownbug.Expect(t, missed > 0, "%d of 2 files are accepted", missed)
}
