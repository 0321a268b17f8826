package service

import (
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive/health"
)

func TestStripesAreSurveyedAgainForABulletinAndAfterARebuildThatMayHaveFailed(t *testing.T) {
	now, down := time.Now(), health.Absences{3: 1}
	quiet := lastSurvey{epoch: 7, absences: health.Absences{}, rested: now.Add(time.Minute)}
	busy := quiet
	busy.retry = now.Add(retryEvery)
	for name, c := range map[string]struct{ got, want bool }{
		"nothing new":            {quiet.isOutdated(7, nil, now.Add(time.Hour)), false},
		"a verdict":              {quiet.isOutdated(8, nil, now), true},
		"a holder down, at once": {quiet.isOutdated(7, down, now), false},
		"a holder down, rested":  {quiet.isOutdated(7, down, quiet.rested), true},
		"a rebuild, soon":        {busy.isOutdated(7, nil, busy.rested), false},
		"a rebuild, later":       {busy.isOutdated(7, nil, busy.retry), true},
	} {
		if c.got != c.want {
			t.Errorf("with %s, a survey is due: %v", name, c.got)
		}
	}
}
