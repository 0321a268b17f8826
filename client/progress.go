package client

import "fmt"

// byteProgress reports the bytes written to it, each time that they pass a step.
type byteProgress struct {
	report      func(string)
	what        string
	step, total int64
}

func (p *byteProgress) Write(b []byte) (int, error) {
	before := p.total
	if p.total += int64(len(b)); p.total/p.step > before/p.step {
		p.report(fmt.Sprintf("%s: %d MiB so far", p.what, p.total>>20))
	}
	return len(b), nil
}

func (c *Client) readProgress() *byteProgress {
	return &byteProgress{report: c.options.Progress, what: "reading", step: 1 << 20}
}

func (c *Client) catalogProgress() *byteProgress {
	return &byteProgress{report: c.options.Progress, what: "fetching the catalog", step: 32 << 20}
}
