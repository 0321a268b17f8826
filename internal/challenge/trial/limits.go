package trial

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Terms are what an epoch's trials are held under.
type Terms struct {
	Roster []mesh.AuditorID // in rising order
	Self   mesh.AuditorID
	Answer time.Duration // the time to answer
	Epoch  time.Duration
	Orders *Orders
	// Planned is how many challenges an auditor plans in the epoch.
	Planned int
	// Providers is by ID.
	Providers []Provider
}

const (
	// FindingLife is how long a finding can outlast the read that it rests on. It leaves half
	// of promise 8's 30 minutes for peers and clients to learn that the finding has ended.
	FindingLife = 15 * time.Minute
	// renewAfter is when a listed provider that the patrol has not reached is read, to keep its finding alive.
	renewAfter = 11 * time.Minute
	// A machine starts at most readsPerSecond reads, or one for each providersPerRead in the catalog if that is more.
	readsPerSecond   = 500
	providersPerRead = 400

	// rationPercent of the plan is what the samples for all seats' false alarms together can cost each auditor.
	// A seat can save half of an epoch's share. Share and savings are at least one trial for dropping.
	rationPercent = 6
	// commonPercent of the plan is what confirmed alarms can cost, apart from reads that find a provider down. It can be saved
	// for commonEpochs, which is enough to read every provider at once. It holds at least leastSeries trials for dropping.
	commonPercent = 6
	commonEpochs  = 3
	leastSeries   = 64

	// A provider is flaky if it dropped one of its last readsPerDrop reads. With fullRoster auditors or more,
	// that tells one that drops 10% while a third cover for it from one that drops 1% while they slander
	// it. A smaller roster needs more drops, in as many more reads, from each auditor.
	readsPerDrop = 16
	fullRoster   = 256
	mostDrops    = 4
	// Those longer series are read faster, except under smallRoster. There a few quick readers would
	// multiply a provider's load, and take one short outage for several drops.
	smallRoster = 32
)

// limits are the numbers that follow from the terms.
type limits struct {
	auditors, faulty int
	answer, epoch    time.Duration
	// minute is one minute, or a sixtieth of an epoch if that is less.
	minute time.Duration
	// leastPace is the least time between the reads of a series.
	leastPace time.Duration
	// A provider is flaky if it dropped so many of its last window reads.
	drops, window         int
	ration, common, start allowance
}

func newLimits(t *Terms) limits {
	n := len(t.Roster)
	l := limits{auditors: n, faulty: (n - 1) / 3, answer: t.Answer, epoch: t.Epoch, minute: min(time.Minute, t.Epoch/60)}
	l.drops = min((fullRoster+n-1)/n, mostDrops)
	l.window = l.drops * readsPerDrop
	l.leastPace = t.Answer / time.Duration(min(1+n/smallRoster, l.drops))

	ration := max(float64(t.Planned)*rationPercent/100/float64(n), float64(l.window))
	l.ration = allowance{max(ration/2, float64(l.window)), ration / t.Epoch.Seconds()}
	common := max(float64(t.Planned)*commonPercent/100, leastSeries*float64(l.window)/commonEpochs)
	l.common = allowance{commonEpochs * common, common / t.Epoch.Seconds()}
	start := float64(max(readsPerSecond, len(t.Providers)/providersPerRead))
	l.start = allowance{start / 4, start}
	return l
}

// allowance is the size of a token bucket, in reads, and how fast it fills.
type allowance struct{ size, perSecond float64 }

// bucket is the state of a token bucket. The zero value is full.
type bucket struct {
	spent float64
	at    instant
}

// left brings b up to date, and returns what it holds.
func (a allowance) left(b *bucket, now instant) float64 {
	b.spent, b.at = min(max(0, b.spent-(now-b.at).Seconds()*a.perSecond), a.size), now
	return a.size - b.spent
}

// take removes reads from b, if that leaves the given share of its size.
func (a allowance) take(b *bucket, now instant, reads int, keep float64) bool {
	if a.left(b, now)-float64(reads) < keep*a.size {
		return false
	}
	b.spent += float64(reads)
	return true
}
