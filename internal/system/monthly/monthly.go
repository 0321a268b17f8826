// Package monthly counts bytes by calendar month.
package monthly

import "time"

// Count is the bytes of one month, in UTC.
type Count struct {
	Month string `json:"month"`
	Bytes uint64 `json:"bytes"`
	// OtherMonth and OtherBytes are the count before this one. It returns if the clock was only wrong for a while.
	OtherMonth string `json:"other_month,omitempty"`
	OtherBytes uint64 `json:"other_bytes,omitempty"`
}

// TurnTo makes it the count of a time's month.
func (c *Count) TurnTo(now time.Time) {
	if month := now.UTC().Format("2006-01"); month != c.Month {
		was := *c
		if *c = (Count{Month: month, OtherMonth: was.Month, OtherBytes: was.Bytes}); month == was.OtherMonth {
			c.Bytes = was.OtherBytes
		}
	}
}
