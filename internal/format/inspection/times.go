package inspection

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Life is how far the time of any order but a pause may be from the daemon's clock.
const Life = time.Hour

// The limits of a pause, in times to answer, so that a mesh with short epochs has short pauses.
const (
	// LongestPause bounds Order.Lasts.
	LongestPause = 6
	// pauseSlack is how far a pause's time may be from the daemon's clock. It is small because
	// auditors must honor an order for as long as an honest daemon may be obeying it.
	pauseSlack = 4
	// auditorSlack allows for an auditor's clock, and for the answer's way to it.
	auditorSlack = 3
)

// PausesAtOnce returns how many items a daemon with so many copies pauses at the same time. Auditors
// can then still read most of them, so that even a short epoch has reads that count.
func PausesAtOnce(copies int) int { return max(copies/4, 1) }

// Fresh reports whether a daemon whose clock says now may obey the order.
func (o *Order) Fresh(now time.Time, answer time.Duration) bool {
	if o.Kind == Pause {
		return now.Sub(o.Issued).Abs() <= pauseSlack*answer && o.Lasts <= LongestPause*answer
	}
	return now.Sub(o.Issued).Abs() <= Life
}

// Excuses reports whether an honest daemon may now be refusing an item because of the order, whose signature the
// caller checks. The order may have been held up on its way to a daemon whose clock is as slow as Fresh allows.
func (o *Order) Excuses(item mesh.ItemID, now time.Time, answer time.Duration) bool {
	age, slack := now.Sub(o.Issued), (2*pauseSlack+auditorSlack)*answer
	return o.Kind == Pause && o.Item == item && o.Lasts <= LongestPause*answer && -slack <= age && age <= o.Lasts+slack
}

const (
	// LeastHashRate is the bytes a second that a disk must give. A borrower needs as much from each lender.
	LeastHashRate = 10_000_000
	// LeastDownloadRate is 0.5 Mbit/s, in bytes a second.
	LeastDownloadRate = 62_500
)

// TimeFor returns the time allowed for so many bytes at a rate.
func TimeFor(length, rate uint64, answer time.Duration) time.Duration {
	return answer + time.Duration(float64(length)/float64(rate)*float64(time.Second))
}
