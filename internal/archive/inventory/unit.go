package inventory

import (
	"fmt"
	"regexp"
	"strings"
)

// A wrong size fails the provider just as a wrong hash does. Sizes in a larger
// unit are rounded, so they are refused and not converted.
const largerUnit = `[kmgtp]i?(?:b|bytes?)|(?:kilo|mega|giga|tera|kibi|mebi|gibi|tebi)bytes?|blocks?|sectors?`

var (
	unitHeading = regexp.MustCompile(`^(size|length)?(units?|uom)|^sizein$`)
	unitCell    = regexp.MustCompile(`(?i)^([kmgt]|` + largerUnit + `)$`)
	// A total may be in any unit.
	unitTitle = regexp.MustCompile(`(?i)\b(total\W+)?(?:size|length|unit)s?\W+(?:(?:is|are|given|shown|listed|in)\W+)*(` + largerUnit + `)\b`)
)

func wrongUnit(name string) error {
	return fmt.Errorf("it says that the sizes are in %q, but they must be exact numbers of bytes", name)
}

func checkUnit(texts ...string) error {
	for _, text := range texts {
		if text = strings.TrimSpace(text); unitCell.MatchString(text) {
			return wrongUnit(text)
		}
	}
	return nil
}

// checkTitleUnit refuses a title that gives the sizes another unit, unless their heading says bytes.
func checkTitleUnit(title, heading string) error {
	for _, found := range unitTitle.FindAllStringSubmatch(title, -1) {
		if found[1] == "" && !strings.Contains(plainWord(heading), "bytes") {
			return wrongUnit(found[2])
		}
	}
	return nil
}
