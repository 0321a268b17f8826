package plan

// Hours is a set of hours of the day in UTC, with bit 0 for the hour after midnight.
type Hours uint32

// A Habit records, for each hour of the day, whether a provider was away the last three
// times that the hour was observed. The newest observation comes first.
type Habit [3]Hours

// Observe records whether the provider was away at an hour. Call it once for each day and hour.
func (h *Habit) Observe(hour int, away bool) {
	bit := Hours(1) << hour
	h[2] = h[2]&^bit | h[1]&bit
	h[1] = h[1]&^bit | h[0]&bit
	h[0] = h[0]&^bit | bit*Hours(count(away))
}

// Sleeps returns the hours at which the provider was away on two of those three days.
func (h Habit) Sleeps() Hours { return h[0]&h[1] | h[0]&h[2] | h[1]&h[2] }
