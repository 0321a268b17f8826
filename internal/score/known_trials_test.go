package score

import "testing"

// The copies are never put back, and every read meets others.
//
// Known issue (harm): A false withdrawal of an admission is paid if no read meets a missing copy in two epochs.
func TestKnownBugAFalseWithdrawalIsPaidIfNoReadMeetsItsCopies(t *testing.T) {
	c := newDaemonChain(t)
	all, lost := c.calm()[0].PassingBytes, c.heldBy(0)[:5]
	c.finish(c.admitting(1, lost...))
	c.finish(append(c.audit(1, always, everyone[:6]...), c.withdrawing(6, lost...)))
	c.calm()
	if c.calm(); c.calm()[0].PassingBytes != all {
		t.Fatal("the known bug did not show")
	}
	t.Skip("known bug: they are paid for again, though no auditor has confirmed that they are back")
}
