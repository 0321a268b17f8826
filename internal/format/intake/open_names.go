package intake

import (
	"bytes"
	"encoding/binary"
	"regexp"

	"github.com/auditmesh/auditmesh/internal/format/invitation"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// An archive's folder can be read without the archive's key. So a backup of it has files that give away
// all the names: a head in the clear and the list of the index, which both hold the key of a tree, and the
// manifest of earlier releases. Each is recognized by at most keys.SeedSpan bytes near its start.

// secretTexts has, for those of text and for invitations, a word that lies so many bytes after their start.
var secretTexts = []struct {
	anchor []byte
	before int
	begins func([]byte) bool
}{
	{[]byte(`-names-`), len(`open`), openNames.Match},
	{[]byte(`Root":{"Offset":`), 2, indexList.Match},
	{[]byte(`_version":`), len(`{"manifest`), manifest.Match},
	{[]byte(invitation.Prefix[1:]), 1, beginsInvitation},
	{[]byte("1\x00_\x00"), 2 * len("am"), beginsInvitation}, // in UTF-16
}

func beginsInvitation(text []byte) bool {
	text = bytes.ReplaceAll(text, []byte{0}, nil)
	return bytes.HasPrefix(text, []byte(invitation.Prefix)) && invitation.Begins(string(text))
}

// containsSecret reports whether a secret key, or a file that opens an archive's names, is anywhere in data. found has the matches of words there.
func containsSecret(data []byte, found []match) bool {
	var seedWords []int
	for _, m := range found {
		if m.word < len(formats) {
			continue
		} else if m.word >= len(formats)+len(secretTexts) {
			seedWords = append(seedWords, m.at)
			continue
		}
		file := secretTexts[m.word-len(formats)]
		if start := m.at - file.before; start >= 0 && file.begins(data[start:min(start+keys.SeedSpan, len(data))]) {
			return true
		}
	}
	return keys.ContainsSeedAt(data, seedWords) || containsOpenHead(data)
}

// OpensNames reports whether a file that has this start is itself one that gives away an archive's names.
func OpensNames(start []byte) bool {
	const checksum = 32 // which the other files begin with
	return manifest.Match(start) || len(start) >= checksum+8 && (isOpenHead(start[checksum:]) || openNames.Match(start[checksum:]) || indexList.Match(start[checksum:]))
}

var (
	openNames = regexp.MustCompile(`^open-names-[34] [0-9a-f]{64}\n`)
	indexList = regexp.MustCompile(`^\{"Root":\{"Offset":\d+,"Length":[1-9]\d*,"Key":\[(\d+,){31}\d+\]\},"Runs":`)
	manifest  = regexp.MustCompile(`^\{"manifest_version":\d[^\n{}]*\}\n\{"path":"/[^\n]*","(id":"[0-9a-f]{64}"|size":0,"mode":)`)
)

// containsOpenHead tests each place at which the last byte of a head's size could lie.
func containsOpenHead(data []byte) bool {
	const before = 7
	for start := 0; start+before < len(data); start++ {
		next := bytes.IndexByte(data[start+before:], headRemainder%256)
		if next < 0 {
			break
		}
		if start += next; isOpenHead(data[start:min(start+keys.SeedSpan, len(data))]) {
			return true
		}
	}
	return false
}

// The size of an encrypted head is headRemainder more than a multiple of headBlock; see docs/reference/names-format.md.
const (
	headBlock     = 1024
	headRemainder = 677
)

// isOpenHead reports whether data begins with the size of a head, and then has a head's fields with lengths that agree.
func isOpenHead(data []byte) bool {
	if size := binary.BigEndian.Uint64(data); size%headBlock != headRemainder || size >= 1<<32 {
		return false
	}
	r := wire.NewReader("head", data[8:])
	r.Take(32) // the chain
	r.Uint()   // the snapshot's number
	r.Take(16) // its stamp
	r.Uint()   // the revision
	var log uint64
	for packs := r.Uint(); packs > 0 && r.Err() == nil; packs-- {
		r.Take(32)
		size := r.Uint()
		if log == 0 && size == nametree.PackSize { // the rest of a long list is out of sight
			return true
		} else if size == 0 {
			return false
		}
		log += size
	}
	paths, history, converted := nametree.DecodeRef(r), nametree.DecodeRef(r), nametree.DecodeRef(r)
	top := r.Uint()
	return r.Err() == nil && history.Length > uint64(len(history.Key)) && history.End() == log &&
		max(paths.End(), converted.End()) <= history.Offset && (top == paths.Length || top == 0 && paths.Length > headBlock)
}
