package serve

import (
	"strconv"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
)

func FuzzParseProviders(f *testing.F) {
	f.Add("0,07,4294967295")
	f.Add(strings.Repeat("1,", bulletin.MaxAsked) + "1")
	f.Fuzz(func(t *testing.T, text string) {
		providers, err := parseProviders(text)
		fields := strings.Split(text, ",")
		if err == nil && (len(providers) != len(fields) || len(providers) > bulletin.MaxAsked) {
			t.Fatalf("%d fields gave %d providers", len(fields), len(providers))
		}
		for i, p := range providers {
			if number, err := strconv.Atoi(fields[i]); err != nil || number != int(p) {
				t.Errorf("%q gave provider %d", fields[i], p)
			}
		}
	})
}
