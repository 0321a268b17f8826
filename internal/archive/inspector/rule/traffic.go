package rule

import "time"

const (
	// bytesInAGap is what the tests may cost a provider's uplink, which is 9.2 GB a month. Screenings alone take nine-tenths of it.
	bytesInAGap = 1_680_000
	// trafficBurst is by how many gaps a provider may be ahead of that.
	trafficBurst = 100
	// shortDownload is the length of a download that need not look like a client's.
	shortDownload = 256 << 10
	// chunkBytes is what a read of a KiB costs, and blockBytes the read that checks a witness.
	chunkBytes, blockBytes = 2200, 5500
)

// Bytes returns about what the test has cost the provider's uplink.
func (o Observation) Bytes() uint64 {
	switch {
	case o.Test == Pause && o.Awake:
		return (o.Served + 1) * chunkBytes
	case o.Test == Pause:
		return 0
	case o.Test == Hash:
		return o.Served * (16<<10 + 2*chunkBytes)
	}
	return o.Served*101/100 + blockBytes // with its hashes
}

// Charge enters what a test has cost.
func (r Rule) Charge(rec *Record, o Observation, now time.Time) {
	if rec.PaidBy.Before(now) {
		rec.PaidBy = now
	}
	rec.PaidBy = rec.PaidBy.Add(time.Duration(float64(o.Bytes()) / bytesInAGap * float64(r.Gap)))
	if latest := now.Add(2 * trafficBurst * r.Gap); rec.PaidBy.After(latest) {
		rec.PaidBy = latest // so that neither a wrong clock nor a long trial shortens its tests for weeks
	}
}

// DownloadLength returns how many bytes the next download should ask for, or 0 for as many as a client does.
//
// Screenings look like a client's, unless the provider's trials have used up its traffic. A trial's pace gives it away, so it
// only needs to get past the last failure. That ends once the provider is watched, in case it refuses only the longer ones.
func (r Rule) DownloadLength(rec *Record, test Test, now time.Time) uint64 {
	const longest = 2 << 20
	spent := rec.PaidBy.After(now.Add(trafficBurst * r.Gap))
	for q, t := range rec.suspected() {
		if questions[q].test == test && t.Score > 0 && t.FailedAt > 0 && (spent || !t.isWatched()) {
			return min((t.FailedAt-1)/shortDownload*shortDownload+shortDownload, longest)
		}
	}
	if spent {
		return shortDownload
	}
	return 0
}
