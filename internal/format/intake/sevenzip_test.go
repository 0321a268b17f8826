package intake

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/ulikunitz/xz/lzma"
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
func TestAKeyInALaterStreamOfA7zFileIsFound(t *testing.T) {
	for _, file := range []string{
		"377abcaf271c00046b4f83fc6e00000000000000200000000000000019fe499700371bcaeee65a3d8d0000003d888a6693c917a77a45fe6544fc4bfbb9f154a44f8621323e0c000000813307ae3198f7a08a987baf187934a5003d74b2e7c17bd739fadd3a32c674a8ab3e1ac70f5bc4790f035739d7c651df9682679699299f175d52fbe81cc57aad28ca04000017062701094700070b01000123030101055d001000000c560a011ad0ff110000", // -m0=lzma -ms=off
		"377abcaf271c0004bced1ac56b0000000000000020000000000000000e5debd56e6f7465730ae00052001b5d003d888a6693c917a77a45fe6544fc4bfbb9f154a44f8621323e0c00000000813307ae31988ab115da6ff4ba029b41b75984dc1da94dd4917f985edb6044345239e363306c14ff475d05ee95b9b959d85b2563f6718f381405add484c69c0017062901094200070b01000123030101055d001000000c460a0163c31fc10000",       // -mx0, then the default
	} {
		if err := hash(must(hex.DecodeString(file))); !errors.Is(err, ErrSecretKey) {
			t.Errorf("got %v", err)
		}
	}
}

// sevenZips were made by 7-Zip 26.02. The first of each pair has a key with a seed of zeros, and the second a text like it.
var sevenZips = map[string][2]string{
	"LZMA after LZMA": {
		"377abcaf271c0004c6e60fcd7f00000000000000200000000000000087c5c98900308809c7343cc2a26f485bf0200000003d888ac694539086a6637d253b28c824ae84e9666b72d0312f93d6a9e44f0b46c7ad20836600000000813307ae3199582a9380f21a96634a07bf176935a18752846b849d2e03bc9c5c4807b4c30b45abbfe7c43ba966c662ecc21e97481d977762607362cfb4b5ea248c527dc00017063801094700070b01000123030101055d001000000c560a01b29a7c840000",
		"377abcaf271c0004c5eac53e7f000000000000002000000000000000d9974c5800308809c7343cc2a26f485bf0200000003d888ac694539086a6637d253b28c8245f13ee254929a2f18a904a3ccc9b20bd1d5d760eed00000000813307ae3199582a9380f21a96634a07bf176935a18752846b849d2e03bc9c5c4807b4c38f63cfb5b3c8385c33139b74b7f9c78c68bdbf2ee05159e42e4b6a6d50a3e4000017063801094700070b01000123030101055d001000000c560a017e9a7bbc0000",
	},
	"the default after a stored file": {
		"377abcaf271c00049e2b83798800000000000000200000000000000090180af561206e6f74652c2061206e6f74652c2061206e6f74650ae0005e00275d003d888ac694539086a6637d253b28c824ae84e9666b72d0312f93d6a9e44f0b46c7ad2083660000000000813307ae3199c661bc80f21a96705e5ce17d930544e44fc946b50a1dde38872cbd153fdf281fe98309da6237f417e7d74c59f09323af0b770bb3d7abdd89ca8017064601094200070b01000123030101055d001000000c460a0126581c3f0000",
		"377abcaf271c00043a1fdcc188000000000000002000000000000000dd4c667261206e6f74652c2061206e6f74652c2061206e6f74650ae0005e00275d003d888ac694539086a6637d253b28c8245f13ee254929a2f18a904a3ccc9b20bd1d5d760eed0000000000813307ae3199c661bc80f21a96705e5ce17d930544e44fc946b50a1dde38878a63c02668601e2489c82b4978d0916ab214fb651e69ce7c789baf421e2d611d0017064601094200070b01000123030101055d001000000c460a01df0373f20000",
	},
	"the same, with an index that is not packed": {
		"377abcaf271c0004d44bb7d64600000000000000460000000000000026581c3f61206e6f74652c2061206e6f74652c2061206e6f74650ae0005e00275d003d888ac694539086a6637d253b28c824ae84e9666b72d0312f93d6a9e44f0b46c7ad208366000000010406000209172f00070b020001010001212101000c175f00080a01656d7403256eeec1000005021903000000110900610000006b000000150a01002080a4812080a4810000",
		"377abcaf271c0004cd1a804a46000000000000004600000000000000df0373f261206e6f74652c2061206e6f74652c2061206e6f74650ae0005e00275d003d888ac694539086a6637d253b28c8245f13ee254929a2f18a904a3ccc9b20bd1d5d760eed000000010406000209172f00070b020001010001212101000c175f00080a01656d740332e9b9830000050219030000001109006100000070000000150a01002080a4812080a4810000",
	},
	"LZMA with lc=0 and lp=2": {
		"377abcaf271c0004dda92b5228000000000000003e00000000000000b552d8ba003d888ac653bff3c765ba599843dac4106b443ec3a5dc8b8ab56c876c434d9d4456d668a1f6c4000104060001092800070b01000123030101056c001000000c5f00080a01256eeec10000050119060000000000001105006b000000150601002080a4810000",
		"377abcaf271c00043961d99b28000000000000003e000000000000003edecb31003d888ac653bff3c765ba599843dac41045615abe127b3ec570676e4c055e7f7edc0aef38301e000104060001092800070b01000123030101056c001000000c5f00080a0132e9b98300000501190600000000000011050070000000150601002080a4810000",
	},
	"the delta filter": {
		"377abcaf271c00048a72289135000000000000003e00000000000000fcbe7dbae0005e002d5d003d888ac6986597cac2a5fdf8be57de479dcd1e433f8bbaa5df528a9cf65b736ac2032371d0deea0a2acd966100000104060001093500070b010002212101002103010301000c5f5f00080a01256eeec100000501190500000000001105006b000000150601002080a4810000",
		"377abcaf271c0004e8b26f1e35000000000000003e000000000000005ec10d6de0005e002d5d003d888ac6986597cac2a5fdf8be57de4794fbd1cf2fb32340718705f31fc7896e7b6656e06cb75ea7d145b6bd00000104060001093500070b010002212101002103010301000c5f5f00080a0132e9b983000005011905000000000011050070000000150601002080a4810000",
	},
	"Deflate": {
		"377abcaf271c00043b19a5b72e000000000000003e00000000000000e37ed340a5c1b11100101004c05c19170b48bf1901174898f93312a37745d83dd874f539603942acce55443618d227dcf0000104060001092e00070b010001030401080c5f00080a01256eeec100000501190c0000000000000000000000001105006b000000150601002080a4810000",
		"377abcaf271c000442e0bcd82f000000000000003e0000000000000070efd509a5c1310e00100c05d0dd31fe6c60ed6524e8d044100d8bb8bb43f4bd8bc34b657450f4983b372949992b08c108cf7d0104060001092f00070b010001030401080c5f00080a0132e9b98300000501190c00000000000000000000000011050070000000150601002080a4810000",
	},
	"BCJ2, which has four streams, after LZMA": {
		"377abcaf271c00041bed7854a5000000000000002100000000000000f8d66b7700308809c7343cc2a26f485bf0200000003d888ac694539086a6637d253b28c824ae84e9666b72d0312f93d6a9e44f0b46c7ad20836600000000000000000000000000000000000000813307ae8e92c49e9152581fb4f3e4ef84834dc34ef79645eee0137b5c75f04564d251f1c0abc26949e1d03d825ae86139e7e5f59bdea9225dc2edbce33f19b129a6a4f5fb25222e3a0d4013df291e893165ed17e6ee4bb1a5487e0017064701095e00070b01000123030101055d001000000c80860a010751fa9d0000",
		"377abcaf271c0004fa84b000a50000000000000021000000000000002e84f59600308809c7343cc2a26f485bf0200000003d888ac694539086a6637d253b28c8245f13ee254929a2f18a904a3ccc9b20bd1d5d760eed00000000000000000000000000000000000000813307ae8e92c49e9152581fb4f3e4ef84834dc34ef79645eee0137b5c75f04564d251f1c0abc26949e1d03d825ae86139e7e5f59bdea9225dc2edbce3db7e890a4110e85c140649556b8d0adc3633607f1c3b30b99e39c78825420017064701095e00070b01000123030101055d001000000c80860a01822d95070000",
	},
}

func TestAKeyIsFoundInEachStreamOfA7zFileWhereverAReadEnds(t *testing.T) {
	for name, pair := range sevenZips {
		for i, want := range []error{ErrSecretKey, nil} {
			file := must(hex.DecodeString(pair[i]))
			for _, data := range [][]byte{file, slices.Concat([]byte("before"), file, []byte("after")), gzipped(9, tarred(file))} {
				for _, cut := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.DataErrReader} {
					_, once := Hash(cut(bytes.NewReader(data)), uint64(len(data)), nil)
					_, twice := HashFile(cut(bytes.NewReader(data)), bytes.NewReader(data), uint64(len(data)))
					if !errors.Is(once, want) || !errors.Is(twice, want) {
						t.Errorf("%s, in %d bytes: got %v and %v, want %v", name, len(data), once, twice, want)
					}
				}
			}
		}
	}
}

// withGap returns a 7z file with a key, and so many more bytes between its streams and its index.
func withGap(gap int) []byte {
	file := must(hex.DecodeString(sevenZips["the same, with an index that is not packed"][0]))
	body := binary.LittleEndian.Uint64(file[12:])
	binary.LittleEndian.PutUint64(file[12:], body+uint64(gap))
	binary.LittleEndian.PutUint32(file[8:], crc32.ChecksumIEEE(file[12:32]))
	return slices.Insert(file, 32+int(body), make([]byte, gap)...)
}

type failingFile struct{ err error }

func (f failingFile) ReadAt([]byte, int64) (int, error) { return 0, f.err }

func TestALong7zFileIsReadAgainAndIsRefusedIfThatFails(t *testing.T) {
	data, errDisk := withGap(maxKept), errors.New("the disk has failed")
	for want, file := range map[error]io.ReaderAt{ErrSecretKey: bytes.NewReader(data), errDisk: failingFile{errDisk}} {
		if _, err := HashFile(bytes.NewReader(data), file, uint64(len(data))); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	if err := hash(withGap(maxKept - 1000)); !errors.Is(err, ErrSecretKey) {
		t.Errorf("a stream near the end of a file that is read once: got %v", err)
	}
}

// The index has a checksum, but the search does not go by that.
func FuzzA7zFileWithAnyIndexHidesNoKeyAfterIt(f *testing.F) {
	key := keyFile(f)
	for _, pair := range sevenZips {
		file := must(hex.DecodeString(pair[1]))
		index := 32 + binary.LittleEndian.Uint64(file[12:])
		f.Add(file[32:index], file[index:])
	}
	f.Fuzz(func(t *testing.T, body, index []byte) {
		fields := must(binary.Append(nil, binary.LittleEndian, []uint64{uint64(len(body)), uint64(len(index))}))
		fields = append(fields, 0, 0, 0, 0)
		header := binary.LittleEndian.AppendUint32([]byte(sevenZipSignature+"\x00\x04"), crc32.ChecksumIEEE(fields))
		l := &layer{search: newSearch(0)}
		l.write(slices.Concat(header, fields, body, index))
		l.write(key)
		if l.end(); l.result == nil || l.windows != 0 || l.open != 0 {
			t.Fatalf("got %v, with %d bytes and %d members still in use", l.result, l.windows, l.open)
		}
	})
}

func TestA7zFileThatCannotBeSearchedWholeIsRefused(t *testing.T) {
	whole := must(hex.DecodeString(sevenZips["Deflate"][1]))
	for name, file := range map[string][]byte{
		"a long one that is read once": withGap(maxKept),
		"the first of its volumes":     whole[:len(whole)-20],
		"with a damaged index":         slices.Concat(whole[:len(whole)-62], make([]byte, 62)),
		"in PPMd":                      must(hex.DecodeString("377abcaf271c0004336ffb6f19000000000000003e00000000000000d6931e6a007aa7233e791b5eed805565d162f441190751f0f5a424c4000104060001091900070b010001230304010506000001000c5300080a018f0aaaa90000050119060000000000001105006b000000150601002080a4810000")),
	} {
		if err := hash(file); !errors.Is(err, ErrUnknownPacking) {
			t.Errorf("%s: got %v", name, err)
		}
		if _, err := Hash(bytes.NewReader(file), uint64(len(file)), nil); err != nil {
			t.Errorf("%s, if the user vouches for it: got %v", name, err)
		}
		if err := hash(tarred(file, keyFile(t))); !errors.Is(err, ErrSecretKey) {
			t.Errorf("%s, before a key: got %v", name, err)
		}
	}
	if err := CheckName("backup.7z.002"); !errors.Is(err, ErrUnknownPacking) || CheckName("run.002") != nil {
		t.Errorf("a later volume: got %v", err)
	}
}

// sevenZip returns a file with one stream, and an index that is packed with LZMA2, as py7zr writes it.
func sevenZip(coder string, packed []byte, size int) []byte {
	number := func(n int) []byte { return binary.LittleEndian.AppendUint64([]byte{0xff}, uint64(n)) }
	streams := func(at int, coder string, length, size int) []byte {
		return slices.Concat([]byte{idPackInfo}, number(at), []byte{1, idSize}, number(length), []byte{idEnd, idUnpackInfo, idFolder, 1, 0, 1},
			[]byte(coder), []byte{idUnpackSize}, number(size), []byte{idEnd, idEnd})
	}
	index := slices.Concat([]byte{idHeader, idMainStreams}, streams(0, coder, len(packed), size), []byte{idEnd})
	body := bytes.NewBuffer(slices.Clone(packed))
	w := must(lzma.NewWriter2(body))
	must(w.Write(index))
	must(0, w.Close())
	end := append([]byte{idEncodedHeader}, streams(len(packed), "\x21\x21\x01\x10", body.Len()-len(packed), len(index))...)
	fields := append(must(binary.Append(nil, binary.LittleEndian, []uint64{uint64(body.Len()), uint64(len(end))})), 0, 0, 0, 0)
	return slices.Concat(binary.LittleEndian.AppendUint32([]byte(sevenZipSignature+"\x00\x04"), crc32.ChecksumIEEE(fields)), fields, body.Bytes(), end)
}

func TestAKeyIsFoundLateInA7zFileWhoseIndexIsInLZMA2(t *testing.T) {
	late := slices.Concat(table(rand.New(rand.NewPCG(1, 1)), 2*farIn), keyFile(t))
	var deflated bytes.Buffer
	w := must(flate.NewWriter(&deflated, 6))
	must(w.Write(late))
	must(0, w.Close())
	for name, file := range map[string][]byte{
		"Deflate": sevenZip("\x03"+methodDeflate, deflated.Bytes(), len(late)),
		"BZip2":   sevenZip("\x03"+methodBzip2, must(hex.DecodeString(lateKeyInBzip2)), 600_083),
	} {
		if err := hash(file); !errors.Is(err, ErrSecretKey) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestA7zFileThatAnotherCompressorStoresInBlocksIsNotRefused(t *testing.T) {
	file := sevenZip("\x01"+methodCopy, noise(rand.New(rand.NewPCG(1, 1)), 300_000), 300_000)
	for name, data := range map[string][]byte{"gzip": gzipped(0, tarred(file)), "zstd": zstded(file)} {
		if err := hash(data); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// lateKeyInBzip2 has 600,000 spaces, and then a key with a seed of zeros.
const lateKeyInBzip2 = "425a68393141592653590977877b0004981b81d000401400008e001c0a000400082000542490007a80a92868d03d47c1210bd10484314848439bcf199557e1c437675f4f88048107c5dc914e1424025de1dec0"
