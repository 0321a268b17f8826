package inspection

import (
	"lukechampine.com/blake3"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// LimitsPath is where a daemon states its Limits, as JSON.
const LimitsPath = "/v1/limits"

// Limits are what a daemon's operator has set for downloads. Zero means no limit.
type Limits struct {
	// MonthlyDownloads is in bytes for a calendar month, and Used is this month's count.
	MonthlyDownloads uint64 `json:"monthly_downloads"`
	Used             uint64 `json:"used"`
	// DownloadRate is in bytes a second.
	DownloadRate uint64 `json:"download_rate"`
	// Unscrubbed says that the daemon never reads its store whole, so that the archive does.
	Unscrubbed bool `json:"unscrubbed,omitzero"`
}

// A Report says how a long read went. A witness answers with it, as JSON.
type Report struct {
	// Outcome is Passed, Slow, Missing, Capped, Refused for any other failure, or Void for the reader's own trouble.
	Outcome Outcome `json:"outcome"`
	Bytes   uint64  `json:"bytes"`
	Millis  int64   `json:"millis"`
	// Digests has the WitnessBlocks of a read that passed.
	Digests []byte `json:"digests,omitempty"`
	// Paused has each PausedHeader with which the provider refused.
	Paused []string `json:"paused,omitempty"`
	Detail string   `json:"detail,omitempty"`
}

// Blocks says how a range is cut up and hashed: Digest bytes of keyed BLAKE3 for each Size bytes.
type Blocks struct {
	Size, Digest uint64
	// Longest bounds the range.
	Longest uint64
}

var (
	// HashBlocks are those of an order to hash. The mode is keyed, since a prefix would leave
	// most of each hash's work the same for every key, and a cheat could keep that in place of the bytes.
	HashBlocks = Blocks{Size: content.GroupSize, Digest: 32, Longest: 256 << 20}
	// WitnessBlocks are as long as the longest challenge, so a provider that refuses downloads still serves one.
	WitnessBlocks = Blocks{Size: 4 << 10, Digest: 4, Longest: 16 << 20}
)

// Count returns how many blocks a range has. The last may be short.
func (b Blocks) Count(length uint64) uint64 { return (length + b.Size - 1) / b.Size }

// Under returns a List that hashes under a key.
func (b Blocks) Under(key mesh.Hash) *List {
	return &List{hasher: blake3.New(int(b.Digest), key[:]), block: make([]byte, 0, b.Size)}
}

// A List is an io.Writer that hashes each block of what it is given.
type List struct {
	hasher  *blake3.Hasher
	block   []byte
	digests []byte
}

func (l *List) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n := min(len(rest), cap(l.block)-len(l.block))
		if l.block, rest = append(l.block, rest[:n]...), rest[n:]; len(l.block) == cap(l.block) {
			l.endBlock()
		}
	}
	return len(p), nil
}

func (l *List) endBlock() {
	l.hasher.Reset()
	_, _ = l.hasher.Write(l.block) // it never fails
	l.digests, l.block = l.hasher.Sum(l.digests), l.block[:0]
}

// Digests ends the last block, and returns the digests of all.
func (l *List) Digests() []byte {
	if len(l.block) > 0 {
		l.endBlock()
	}
	return l.digests
}
