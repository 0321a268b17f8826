// Package fan decides whom to ask for a thing that many sources claim to have,
// when some of them may never answer. A search asks a few sources first, and more
// for each request that goes unanswered. So silent sources cost time that is
// logarithmic in their number, and prompt ones send few duplicates.
package fan

// A Rule says how fast a search widens.
type Rule struct {
	// First is how many sources are asked at the start.
	First int
	// Growth is how many more are asked for each unanswered request. While nobody
	// answers, the width is multiplied by Growth+1 at each attempt.
	Growth int
	// Most caps the width.
	Most int
}

// Width returns how many sources to ask at once, after so many unanswered requests.
func (r Rule) Width(unanswered int) int { return min(r.First+r.Growth*unanswered, r.Most) }

// A Cursor takes sources in turn, so that none is asked twice before all have been
// asked once. Its value is the source before the next.
type Cursor int

// Pick returns up to count distinct sources, of those below n that are eligible,
// and moves past them.
func (c *Cursor) Pick(n, count int, eligible func(source int) bool) (picked []int) {
	for tried := 0; tried < n && len(picked) < count; tried++ {
		*c++
		if source := int(*c) % n; eligible(source) {
			picked = append(picked, source)
		}
	}
	return picked
}
