package gateway

import (
	"math"
	"net/http"
	"strconv"
	"strings"
)

// A byteRange is one range of a Range header. A number that is absent or malformed is -1.
type byteRange struct {
	text        string
	first, last int64
}

// parseRanges returns the ranges of a header. It has none if its unit is unknown (RFC 9110, 14.2).
func parseRanges(header string) (ranges []byteRange) {
	unit, set, _ := strings.Cut(header, "=")
	if !strings.EqualFold(unit, "bytes") {
		return nil
	}
	number := func(text string) int64 {
		n, err := strconv.ParseUint(strings.TrimSpace(text), 10, 62)
		if err != nil {
			return -1
		}
		return int64(n)
	}
	for text := range strings.SplitSeq(set, ",") {
		first, last, _ := strings.Cut(text, "-")
		ranges = append(ranges, byteRange{text, number(first), number(last)})
	}
	return ranges
}

// withRanges returns a request whose Range header http.ServeContent reads rightly.
func withRanges(r *http.Request, ranges []byteRange) *http.Request {
	if r.Header.Get("Range") == "" {
		return r
	}
	texts := make([]string, len(ranges))
	for i, one := range ranges {
		if texts[i] = one.text; one.first < 0 && one.last == 0 { // it would take "-0" for satisfiable
			texts[i] = strconv.FormatInt(math.MaxInt64, 10) + "-"
		}
	}
	r = r.Clone(r.Context())
	if r.Header.Del("Range"); len(texts) > 0 {
		r.Header.Set("Range", "bytes="+strings.Join(texts, ","))
	}
	return r
}

// rangeEnds maps the first byte of each range to the byte after its last.
// ServeContent does not tell a reader how far it will read. A wrong end costs only speed.
func rangeEnds(ranges []byteRange) map[int64]int64 {
	ends := map[int64]int64{}
	for _, one := range ranges {
		if one.first >= 0 && one.last >= 0 {
			ends[one.first] = max(ends[one.first], one.last+1)
		}
	}
	return ends
}

// asksForAll reports whether a request with these ranges gets the whole file, whatever its size.
func asksForAll(ranges []byteRange) bool {
	return len(ranges) == 0 || len(ranges) == 1 && ranges[0].first == 0 && ranges[0].last < 0
}
