// Package checksums reads the checksums that come with a deposit, and checks files against them.
// It takes the lists of sha256sum and its relatives, CSV files, and BagIt bags (RFC 8493).
package checksums

import (
	"bytes"
	"crypto/md5"  //nolint:gosec // depositors still send it
	"crypto/sha1" //nolint:gosec // and this too
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"slices"
	"strings"

	"lukechampine.com/blake3"
)

// An algorithm is a hash function, by its name in BagIt.
type algorithm struct {
	name string
	size int
	make func() hash.Hash
}

// algorithms has the weakest first. Of two with one size, the first is the usual one.
var algorithms = []*algorithm{
	{"md5", md5.Size, md5.New},
	{"sha1", sha1.Size, sha1.New},
	{"sha224", sha256.Size224, sha256.New224},
	{"sha256", sha256.Size, sha256.New},
	{"blake3", 32, func() hash.Hash { return blake3.New(32, nil) }},
	{"sha384", sha512.Size384, sha512.New384},
	{"sha512", sha512.Size, sha512.New},
}

const knownAlgorithms = "MD5, SHA-1, SHA-224, SHA-256, SHA-384, SHA-512 and BLAKE3"

// algorithmNamed ignores case and punctuation. It returns nil for an unknown name.
func algorithmNamed(name string) *algorithm {
	name = plainWord(strings.Replace(strings.ToLower(name), "sha2-", "sha", 1)) // as OpenSSL 3 writes it
	return findAlgorithm(func(a *algorithm) bool { return a.name == name })
}

func findAlgorithm(is func(*algorithm) bool) *algorithm {
	if i := slices.IndexFunc(algorithms, is); i >= 0 {
		return algorithms[i]
	}
	return nil
}

// plainWord keeps only the letters and digits of a name, in lower case.
func plainWord(name string) string {
	return strings.Map(func(r rune) rune {
		if 'a' <= r && r <= 'z' || '0' <= r && r <= '9' {
			return r
		}
		return -1
	}, strings.ToLower(name))
}

// A checksum is one line of a manifest.
type checksum struct {
	algorithm *algorithm
	sum       []byte
	from      string // the manifest's name
}

// parseChecksum reads hex digits. If the algorithm is nil, their number decides it.
func parseChecksum(digits string, a *algorithm) (checksum, error) {
	sum, err := hex.DecodeString(digits)
	if a == nil {
		a = findAlgorithm(func(a *algorithm) bool { return a.size == len(sum) })
	}
	switch {
	case a == nil:
		return checksum{}, fmt.Errorf("%.140q is not a checksum in hex; this program knows %s", digits, knownAlgorithms)
	case err != nil || len(sum) != a.size:
		return checksum{}, fmt.Errorf("%.140q is not a checksum of %s, which has %d hex digits", digits, a.name, 2*a.size)
	}
	return checksum{algorithm: a, sum: sum}, nil
}

// A Check takes the bytes of one file.
type Check struct {
	io.Writer
	entry  *entry
	hashes map[*algorithm]hash.Hash
}

func newCheck(e *entry) *Check {
	c := &Check{entry: e, hashes: map[*algorithm]hash.Hash{}}
	var all []io.Writer
	for _, want := range append(slices.Clip(e.sums), checksum{algorithm: algorithmNamed("sha256")}) {
		if c.hashes[want.algorithm] == nil {
			c.hashes[want.algorithm] = want.algorithm.make()
			all = append(all, c.hashes[want.algorithm])
		}
	}
	c.Writer = io.MultiWriter(all...)
	return c
}

// A Result is what a Check found.
type Result struct {
	SHA256 [sha256.Size]byte
	// Deposited is the strongest checksum that the manifest gave, as in "md5:" and hex digits, or empty.
	Deposited string
}

// Finish fails unless the bytes have each checksum that the manifest gives for them.
func (c *Check) Finish() (Result, error) {
	got := Result{SHA256: [sha256.Size]byte(c.hashes[algorithmNamed("sha256")].Sum(nil))}
	strongest := -1
	for _, want := range c.entry.sums {
		if sum := c.hashes[want.algorithm].Sum(nil); !bytes.Equal(sum, want.sum) {
			return Result{}, fmt.Errorf("its %s is %x, and %s says %x", want.algorithm.name, sum, want.from, want.sum)
		}
		if strength := slices.Index(algorithms, want.algorithm); strength > strongest {
			strongest, got.Deposited = strength, fmt.Sprintf("%s:%x", want.algorithm.name, want.sum)
		}
	}
	return got, nil
}
