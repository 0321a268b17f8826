package enroll

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/request"
)

func TestJoiningAgainFreesNoUseOfTheFirstInvitation(t *testing.T) {
	t.Parallel()
	o := newOffice(t, nil)
	first := o.invite(1)
	o.want(request.Done, "", o.joining("ann", first))
	o.want(request.Done, "", o.request("ann", request.Change{Leave: new(true)}))
	o.want(request.Refused, "used up", o.joining("bob", first))
	o.want(request.Done, "", o.joining("ann", o.invite(1)))
	o.want(request.Refused, "used up", o.joining("bob", first))
}
