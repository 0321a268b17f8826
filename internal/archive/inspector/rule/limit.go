package rule

import "github.com/auditmesh/auditmesh/internal/format/inspection"

// The limits on downloads between which pay rises, in bytes a month. Inspections alone take up to 9 GB.
const (
	LeastLimit = 25e9
	FullLimit  = 500e9
)

// PayFor returns the monthly limit that a daemon's stated limits amount to, and the percent of its pay for storage that
// it keeps. That is 0 under LeastLimit, and rises from 75 there to 100 at FullLimit or with no limit.
func PayFor(limits inspection.Limits) (monthly uint64, percent uint8) {
	const secondsInAMonth = 30 * 24 * 60 * 60
	monthly = limits.MonthlyDownloads
	if byRate := min(limits.DownloadRate, FullLimit) * secondsInAMonth; byRate > 0 && (monthly == 0 || byRate < monthly) {
		monthly = byRate
	}
	switch {
	case monthly == 0 || monthly >= FullLimit:
		return monthly, 100
	case monthly < LeastLimit:
		return monthly, 0
	}
	const steps = 5 // so that a provider cannot have its record signed anew for each byte
	return monthly, uint8(75 + 25/steps*(steps*(monthly-LeastLimit)/(FullLimit-LeastLimit)))
}

// Explains reports whether stated limits can be why a download fails. Readers share a stated rate, however high it is.
func Explains(limits inspection.Limits) bool { return limits.DownloadRate > 0 || UsedUp(limits) }

// UsedUp reports whether a daemon says that a test's download no longer fits its monthly limit.
func UsedUp(limits inspection.Limits) bool {
	const room = 16 << 20
	return limits.MonthlyDownloads > 0 && limits.MonthlyDownloads-min(limits.Used, limits.MonthlyDownloads) < room
}
