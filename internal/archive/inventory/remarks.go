package inventory

import (
	"regexp"
	"slices"
)

// A remark is a column beside the hash and the size that may say what those mean.
type remark struct {
	at int
	// check takes a cell, or all the texts in a JSON value.
	check func(texts ...string) error
}

var remarkHeadings = []struct {
	heading *regexp.Regexp
	check   func(...string) error
}{{algorithmHeading, checkIsBLAKE3}, {kindHeading, checkKind}, {unitHeading, checkUnit}}

// findRemarks returns the remarks among names, apart from the columns at which rows are read.
func findRemarks(names []string, at [columns]int) (found []remark) {
	for i, name := range names {
		for _, kind := range remarkHeadings {
			if kind.heading.MatchString(plainWord(name)) && !slices.Contains(at[:], i) {
				found = append(found, remark{i, kind.check})
				break
			}
		}
	}
	return found
}
