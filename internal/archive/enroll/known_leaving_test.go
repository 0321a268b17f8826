package enroll

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/request"
)

// Known issue (delay): `leave --cancel` is refused as soon as the provider's last copy has moved, which is a few verdicts before `provider status` says that it may switch off.
// To avoid it: Join again with a new invitation.
func TestKnownBugALeaveCannotBeCancelledUntilItsVerdict(t *testing.T) {
	t.Parallel()
	o := newOffice(t, nil)
	o.want(request.Done, "", o.joining("ann", o.invite(1)))
	o.want(request.Done, "", o.request("ann", request.Change{Leave: new(true)}))
	if o.ask(o.request("ann", request.Change{Leave: new(false)})).Outcome == request.Refused {
		t.Skip("it is refused, though no verdict has come since it asked to leave")
	}
	t.Fatal("the bug is gone")
}
