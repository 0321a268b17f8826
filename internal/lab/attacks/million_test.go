package attacks

import (
	"fmt"
	"testing"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// BenchmarkMillionCopies has a provider of that many hide some losses at the start of epoch 1, with liars covering.
// It logs how many of them each verdict has marked.
func BenchmarkMillionCopies(b *testing.B) {
	const lost, epochs = 300, 4
	for _, auditors := range []int{16, 300} {
		b.Run(fmt.Sprint("auditors=", auditors), func(b *testing.B) {
			providers := append(caseProviders(1, caseProvider{placements: 1_000_000, itemBytes: usualItemBytes}),
				caseProviders(20, caseProvider{placements: 900, itemBytes: usualItemBytes})...)
			m, err := newCaseMesh("a million copies", CaseOptions{Auditors: auditors, Liars: mesh.Faulty(auditors), Defaults: true, Seed: 1}, b.TempDir(), providers)
			if err != nil {
				b.Fatal(err)
			}
			m.liars.quiet = true
			losses := m.lose(providers[0], lost, 1)
			for range epochs {
				if large, err := m.playHidden(); err != nil || len(large)+m.intactFailed() > 0 {
					b.Fatalf("intact copies are failed or suspect: %v", err)
				}
				marked := 0
				for _, loss := range losses {
					if loss.listed != 0 {
						marked++
					}
				}
				b.Logf("verdict %d: %d of %d are marked, and the provider is %v; scoring took at most %v", m.epoch, marked, lost, m.rows[0].Standing, m.slowed)
			}
		})
	}
}
