package scenario

import (
	"fmt"
	"time"
)

// maxSlow keeps every stretched duration far from overflow.
const maxSlow = 100

// SlowDown stretches the scenario's time by a factor, so that a small machine
// can do the same work under the same faults. Durations grow, and rates shrink.
// The product's own timers, such as agreement's, stay as they are.
func (s *Scenario) SlowDown(factor int) error {
	params, err := s.MeshParams()
	if err == nil {
		err = within("the factor", factor, 1, maxSlow)
	}
	if err != nil {
		return fmt.Errorf("slowing the scenario: %w", err)
	}
	s.Grace = s.Schedule(time.Unix(0, 0)).Grace() // its default does not grow with the epoch for ever
	durations := []*time.Duration{&s.Epoch, &s.Grace, &s.Warmup, &s.Patience, &s.Keep, &s.Network.RoundTrip, &s.Clients.Think, &s.End.Offset, &s.Daemons.Hold}
	for i := range s.Changes {
		durations = append(durations, &s.Changes[i].At.Offset)
	}
	for i := range s.Acts {
		act := &s.Acts[i]
		durations = append(durations, &act.From.Offset, &act.Until.Offset, &act.By, &act.Spread)
	}
	for _, d := range durations {
		*d *= time.Duration(factor)
	}
	for _, rate := range []*float64{&s.Clients.LookupsPerSecond, &s.Clients.ReadsPerSecond, &s.Clients.NewPerSecond, &s.Network.Mbit} {
		*rate /= float64(factor)
	}
	if s.Params == nil {
		s.Params = map[string]uint64{}
	}
	s.Params["answer_ms"] = params.AnswerMillis * uint64(factor)
	if !s.Real { // a real run's job is tiny
		s.Params["job_ms"] = params.JobMillis * uint64(factor)
	}
	s.Slowdown *= factor
	if err := s.check(); err != nil {
		return fmt.Errorf("slowing the scenario %d times: %w", factor, err)
	}
	return nil
}
