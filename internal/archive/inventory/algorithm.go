package inventory

import (
	"fmt"
	"regexp"
	"strings"
)

// Hashes of other algorithms look just like IDs, and auditors would fail the
// provider on every one. So whatever a file says of its algorithm is heeded: in a
// title, in a heading, or in a column.
var (
	otherAlgorithm = regexp.MustCompile(`(?i)(^|[^a-z0-9])(sha[-_ ]?(1|2|3|224|256|384|512)|shake|md5|blake[-_ ]?2|b2sum|keccak|sm3|xxh|crc32|ripemd|streebog)`)
	// A column with an algorithmHeading must say BLAKE3. One with a vaguer
	// kindHeading may be about something else.
	algorithmHeading = regexp.MustCompile(`algo|alg$|^(hash|checksum|digest)(type|kind|func|method|name|scheme)`)
	kindHeading      = regexp.MustCompile(`^(type|kind|method|function|scheme|checksum|digest)$`)
	blake3Name       = regexp.MustCompile(`^(blake3(256)?|b3(sum)?|)$`)
)

func wrongAlgorithm(name string) error {
	return fmt.Errorf("it says that the hashes are %.80q, but an item's ID is its BLAKE3 hash; use b3sum or 'auditmesh provider hash'", strings.TrimSpace(name))
}

// checkTitle refuses text that names another algorithm, and not BLAKE3.
func checkTitle(text string) error {
	if found := otherAlgorithm.FindStringSubmatch(text); found != nil && !strings.Contains(plainWord(text), "blake3") {
		return wrongAlgorithm(found[2])
	}
	return nil
}

// An algorithmColumn is one that may name the algorithm.
type algorithmColumn struct {
	at     int
	strict bool
}

func findAlgorithmColumns(names []string) (found []algorithmColumn) {
	for i, name := range names {
		if strict := algorithmHeading.MatchString(plainWord(name)); strict || kindHeading.MatchString(plainWord(name)) {
			found = append(found, algorithmColumn{i, strict})
		}
	}
	return found
}

func (c algorithmColumn) check(cell string) error {
	if c.strict && !blake3Name.MatchString(plainWord(cell)) {
		return wrongAlgorithm(cell)
	}
	if strings.Contains(cell, ":") { // such as sha256:..., a second hash beside the ID
		return nil
	}
	return checkTitle(cell)
}
