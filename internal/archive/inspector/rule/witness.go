package rule

// A Reputation is the share of a witness's recent reports that were failures or useless. The zero value is a clean one.
type Reputation float32

// With returns the reputation after one more report.
func (r Reputation) With(passed bool) Reputation {
	const memory = 8
	if passed {
		return r - r/memory
	}
	return r + (1-r)/memory
}

// Chance returns how likely the witness is to be used when it is drawn. One that fails everybody, by lying or by
// a bad line, is seldom used. No witness can make itself likelier than a clean one, so a ring of liars gains nothing.
func (r Reputation) Chance() float64 { return max(1-float64(r), 0.05) }
