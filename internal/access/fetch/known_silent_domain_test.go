package fetch

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/system/knownbug"
)

// See journal/bugs/names/private-names-need-public-dns.md.
//
// Known issue (harm): While a resolver that once had the public DNS lacks it, private names are judged only once two or
// more private domains, and all that there are, have answered, or if one holds most providers. Until then a dead provider is only unverified.
// To avoid it: Restart the auditors.
func TestKnownBugOneSilentDomainKeepsPrivateNamesUnjudgedWhileThePublicDNSIsLost(t *testing.T) {
	var counts bool
	onSite(t, "p.east.internal q.west.internal", "", func(s *site) {
		if !s.counts("p.east.internal", ".") {
			s.t.Fatal("no read counts with a sound resolver either")
		}
		for range 2 * retryBetter {
			counts = s.counts("p.east.internal", `\.east`)
		}
	})
	knownbug.Expect(t, !counts, "reads in a domain that answers do not count")
}
