package audit

import "time"

// Work that can wait does so for at most longestClose after a cutoff, or half a slot if that is less.
const longestClose = 5 * time.Second

// closing reports whether a cutoff has just passed, and its verdict has yet to come. Peers' batches
// and inquiries then wait, since checking the last slot's job records alone can take as long as scoring.
func (r *Runner) closing(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.latest == nil {
		return false
	}
	schedule := r.config.Genesis.Schedule
	since := now.Sub(schedule.Cutoff(r.latest.Epoch + 1))
	return since >= 0 && since < min(longestClose, schedule.SlotLength()/2)
}
