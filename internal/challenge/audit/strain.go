package audit

import (
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// restAnswers is for how many times to answer a provider gets no extra challenge once it is behind.
const restAnswers = 2

// behindParts divides the time to answer. A pass that is slower than usual by one part shows a provider that is behind.
const behindParts = 5

// strain tells which providers are falling behind. Make-ups and contests can triple
// a load, and would then fail a provider that serves its plan well.
type strain struct {
	origin    time.Time // of the first pass
	providers []pacing
}

// pacing has its moments as times since the origin, which take a third of the memory.
type pacing struct {
	fastest time.Duration // of its recent passes
	expires time.Duration // when that no longer counts, or 0 before its first pass
	rests   time.Duration // until then it is behind
}

// note takes a pass. The provider is behind if that took a fifth of the time to answer longer than its fastest within memory.
func (s *strain) note(at time.Time, f *flight, memory time.Duration) {
	if s.providers == nil {
		s.origin = at
	}
	if more := int(f.Provider) + 1 - len(s.providers); more > 0 {
		s.providers = append(s.providers, make([]pacing, more)...)
	}
	p, took, now := &s.providers[f.Provider], at.Sub(f.began), at.Sub(s.origin)
	first := p.expires == 0
	// A first pass has nothing to be compared with. A slow one may have met a queue, as when all auditors start at once.
	if first && took > f.Patience/behindParts {
		p.rests = now + restAnswers*f.Patience
	}
	if first || took <= p.fastest || now > p.expires && now > p.rests || p.expires+memory < now {
		p.fastest, p.expires = took, now+memory
	} else if took > p.fastest+f.Patience/behindParts {
		p.rests = now + restAnswers*f.Patience
	}
}

func (s *strain) behind(now time.Time, p mesh.ProviderID) bool {
	return int(p) < len(s.providers) && s.providers[p].rests != 0 && now.Sub(s.origin) < s.providers[p].rests
}
