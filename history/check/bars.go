package check

// barsGrow works out each bar from jobs by the convictions before it, as docs/concepts/losses.md describes.
// The history must begin before the first of them.
func barsGrow(h *History, r *Result) {
	type bar struct{ count, until int }
	bars := map[int]bar{}
	for i, v := range h.whole() {
		if v.Epoch != h.g.Schedule.FirstEpoch+i {
			return
		}
		if !v.TakesStatements() {
			continue
		}
		first, counts := v.Params["cheat_epochs"], map[int]int{}
		for p, last := range bars {
			if v.Epoch > last.until+365*first {
				delete(bars, p)
			}
		}
		for _, wrong := range v.table.WrongJobs {
			last, known := bars[wrong.Provider]
			if wrong.Caught == v.Epoch && (!known || wrong.Sent > last.until) {
				counts[wrong.Provider] = min(last.count+1, 5)
			} else if wrong.Caught == v.Epoch {
				counts[wrong.Provider] = max(counts[wrong.Provider], last.count)
			}
		}
		for p, count := range counts {
			bars[p] = bar{count, max(bars[p].until, v.Epoch+first<<(2*(count-1)))}
		}
		for _, wrong := range v.table.WrongJobs {
			if want := bars[wrong.Provider].until; wrong.Caught == v.Epoch {
				r.expect(wrong.OutUntil == want, "epoch %d bars provider %d through epoch %d, and not %d", v.Epoch, wrong.Provider, wrong.OutUntil, want)
			}
		}
	}
}
