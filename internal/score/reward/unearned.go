package reward

// Unearned returns the part of Unallocated that is not held, and so will never be paid.
func (p *Payout) Unearned() Amount {
	return Amount{p.Unallocated.units - p.Held.units, p.Unallocated.decimals}
}
