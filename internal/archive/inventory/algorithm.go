package inventory

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

const (
	dash       = `[\pZ\p{Pd}\p{Cf}_\x{2212}]?`
	otherNames = `sha` + dash + `(?:1|224|256|384|512|2|3)|shake|md` + dash + `5|blake` + dash + `2|b2sum|keccak|sm3|xxh|crc32|ripemd|streebog`
)

// Hashes of other algorithms look just like IDs, and auditors would fail the
// provider on every one. So whatever a file says of its algorithm is heeded: in a
// title, in a heading, or in a column.
var (
	// A name begins a word, or a capitalized part of one.
	otherAlgorithm = regexp.MustCompile(`(?:^|[^A-Za-z0-9])((?i:` + otherNames + `))`)
	wordParts      = regexp.MustCompile(`([a-z])([A-Z])`)
	// A column with an algorithmHeading must say BLAKE3. One with a vaguer
	// kindHeading may be about something else.
	algorithmHeading = regexp.MustCompile(`algo|alg$|^(hash|checksum|digest|fixity)(type|kind|func|method|name|scheme)`)
	kindHeading      = regexp.MustCompile(`^(type|kind|method|function|scheme)$|hash|checksum|digest|fixity|integrity`)
	blake3Name       = regexp.MustCompile(`^(blake3(256)?|b3(sum)?)$`)
	// Such as sha256:..., which stands beside the ID and says nothing of it.
	secondHash = regexp.MustCompile(`:|[A-Za-z0-9+/]{22}`)
)

func wrongAlgorithm(name string) error {
	return fmt.Errorf("it says that the hashes are %.80q, but an item's ID is its BLAKE3 hash; use b3sum or 'auditmesh provider hash'", strings.TrimSpace(name))
}

// checkTitle refuses text that names another algorithm, and not BLAKE3.
func checkTitle(text string) error {
	if found := otherAlgorithm.FindStringSubmatch(text + " " + wordParts.ReplaceAllString(text, "$1 $2")); found != nil && !strings.Contains(plainWord(text), "blake3") {
		return wrongAlgorithm(found[1])
	}
	return nil
}

// checkIsBLAKE3 checks what stands under an algorithmHeading.
func checkIsBLAKE3(texts ...string) error {
	if all := strings.Join(texts, " "); plainWord(all) != "" && !slices.ContainsFunc(texts, isBLAKE3) {
		return wrongAlgorithm(all)
	}
	return nil
}

func isBLAKE3(name string) bool { return blake3Name.MatchString(plainWord(name)) }

// checkKind checks what stands under a kindHeading.
func checkKind(texts ...string) error {
	if all := strings.Join(texts, " "); !secondHash.MatchString(all) {
		return checkTitle(all)
	}
	return nil
}
