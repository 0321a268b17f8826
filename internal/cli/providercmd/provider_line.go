package providercmd

import (
	"context"
	"fmt"

	"github.com/auditmesh/auditmesh/internal/access/pace"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/provider/member"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// keepTrialsBearable asks the archive for slower trials while the line is thin, until ctx ends.
// A daemon that has not joined by invitation cannot ask, and tells its operator.
func (f *providerServeFlags) keepTrialsBearable(ctx context.Context, breadth func() pace.Breadth) {
	for told := pace.Unmeasured; wait.For(ctx, f.carePause()); {
		now, rate := breadth(), uint32(0)
		if now == pace.Thin {
			rate = settings.LeastTrialRate
		}
		switch {
		case f.member != nil && now != pace.Unmeasured:
			_, _ = f.member.Update(func(s *member.State) { s.WantTrialRate(rate) }) // the agent reports a folder that fails
		case now == pace.Thin && told != now:
			f.config.Log.Warn("this line seems too thin for trials at the usual rates; ask the archive to lower them, unless it has",
				"command", fmt.Sprint("auditmesh archive edit-provider NAME --trial-rate ", rate))
		}
		told = now
	}
}
