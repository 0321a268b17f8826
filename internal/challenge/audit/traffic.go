package audit

import "github.com/auditmesh/auditmesh/internal/access/fetch"

// Traffic returns the bytes exchanged with providers so far.
func (n *Network) Traffic() (received, sent uint64) {
	for _, f := range n.fetchers.Range {
		in, out := f.(*fetch.Fetcher).Traffic()
		received, sent = received+in, sent+out
	}
	return received, sent
}
