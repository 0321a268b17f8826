package mesh

import "github.com/auditmesh/auditmesh/internal/mesh/rules"

// Rules returns how the charter's version of the rules works.
func (c *Charter) Rules() rules.Row { return c.Params.Row() }

// Row returns how the parameters' version of the rules works.
func (p *Params) Row() rules.Row { return rules.Of(p.Rules) }

// MayFollow reports whether a mesh that has adopted some rules may go on to p's.
func (p *Params) MayFollow(adopted uint64) bool {
	return p.Rules >= adopted || !rules.Of(adopted).NeverLowered
}
