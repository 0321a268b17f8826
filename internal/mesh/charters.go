package mesh

// Charters are the three that a verdict names. Its own epoch is over, so whoever
// acts in the present goes by one of the other two.
type Charters struct {
	Epoch            Epoch // the verdict's
	Own, Next, After *Charter
}

// Unchanging returns charters that are all c.
func Unchanging(c *Charter) *Charters { return &Charters{Own: c, Next: c, After: c} }

// LastFixed returns the last epoch whose charter the verdict has fixed.
func (c *Charters) LastFixed() Epoch { return c.Epoch + 2 }

// For returns the charter of an epoch after the verdict's, or the newest known.
// A clock that gives an earlier epoch is slow.
func (c *Charters) For(e Epoch) *Charter {
	if e <= c.Epoch+1 {
		return c.Next
	}
	return c.After
}
