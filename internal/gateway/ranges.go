package gateway

import (
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// A byteRange is one range of a Range header. A number that is absent or malformed is -1.
type byteRange struct {
	text        string // as http.ServeContent reads it rightly
	first, last int64
}

// parseRanges returns the ranges of a header. It has none if its unit is unknown (RFC 9110, 14.2).
func parseRanges(header string) (ranges []byteRange) {
	unit, set, _ := strings.Cut(header, "=")
	if !strings.EqualFold(unit, "bytes") {
		return nil
	}
	for text := range strings.SplitSeq(set, ",") {
		firstText, lastText, hasDash := strings.Cut(text, "-")
		first, firstText := parsePosition(firstText)
		last, lastText := parsePosition(lastText)
		switch {
		case first < 0 && last == 0: // ServeContent would take "-0" for satisfiable
			text = strconv.FormatInt(math.MaxInt64, 10) + "-"
		case hasDash:
			text = firstText + "-" + lastText
		}
		ranges = append(ranges, byteRange{text, first, last})
	}
	return ranges
}

// parsePosition returns a number of a range, and its text. One that is too large to compute with is lowered to one that is past any file.
func parsePosition(text string) (int64, string) {
	n, err := strconv.ParseUint(strings.TrimSpace(text), 10, 62)
	if err != nil && (!errors.Is(err, strconv.ErrRange) || strings.Trim(text, "0123456789 \t") != "") {
		return -1, text
	}
	return int64(n), strconv.FormatUint(n, 10)
}

// forServeContent returns a request whose ranges and lists of tags http.ServeContent reads rightly.
func forServeContent(r *http.Request, ranges []byteRange) *http.Request {
	r = r.Clone(r.Context())
	for _, name := range []string{"If-Match", "If-None-Match"} { // it reads only the first line of each
		if lines := r.Header.Values(name); len(lines) > 1 {
			r.Header.Set(name, strings.Join(lines, ","))
		}
	}
	texts := make([]string, len(ranges))
	for i, one := range ranges {
		texts[i] = one.text
	}
	r.Header.Del("Range")
	if len(texts) > 0 {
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

// skipStart reports whether there are ranges, and all of them begin after byte 0.
func skipStart(ranges []byteRange) bool {
	return len(ranges) > 0 && !slices.ContainsFunc(ranges, func(one byteRange) bool { return one.first <= 0 })
}
