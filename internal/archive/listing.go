package archive

// MaxListed is how many entries of a Listing are kept.
const MaxListed = 10_000

// A Listing counts things of which there may be millions, and keeps the first.
type Listing[T any] struct {
	Count int `json:"count"`
	First []T `json:"first,omitempty"`
}

func (l *Listing[T]) Add(entry T) {
	if l.Count++; l.Count <= MaxListed {
		l.First = append(l.First, entry)
	}
}

// Problem is one thing that was left out, and why.
type Problem struct {
	What string `json:"what"`
	Why  string `json:"why"`
}

// Join adds the entries of another listing.
func (l *Listing[T]) Join(other Listing[T]) {
	l.Count += other.Count
	l.First = append(l.First, other.First[:min(len(other.First), MaxListed-len(l.First))]...)
}
