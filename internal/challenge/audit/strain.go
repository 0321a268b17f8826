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
type strain []pacing // by provider

type pacing struct {
	fastest time.Duration // of its recent passes
	expires time.Time     // when that no longer counts
	rests   time.Time     // until then it is behind
}

// note takes a pass. The provider is behind if that took a fifth of the time to answer longer than its fastest within memory.
func (s *strain) note(now time.Time, f *flight, memory time.Duration) {
	if more := int(f.Provider) + 1 - len(*s); more > 0 {
		*s = append(*s, make(strain, more)...)
	}
	p, took := &(*s)[f.Provider], now.Sub(f.began)
	// A first pass has nothing to be compared with. A slow one may have met a queue, as when all auditors start at once.
	if p.expires.IsZero() && took > f.Patience/behindParts {
		p.rests = now.Add(restAnswers * f.Patience)
	}
	if took <= p.fastest || now.After(p.expires) && now.After(p.rests) || p.expires.Add(memory).Before(now) {
		p.fastest, p.expires = took, now.Add(memory)
	} else if took > p.fastest+f.Patience/behindParts {
		p.rests = now.Add(restAnswers * f.Patience)
	}
}

func (s strain) behind(now time.Time, p mesh.ProviderID) bool {
	return int(p) < len(s) && now.Before(s[p].rests)
}
