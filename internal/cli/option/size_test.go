package option

import (
	"fmt"
	"testing"
)

func TestSizesAreExact(t *testing.T) {
	var got ByteCount
	for hundredths := range ByteCount(2000) {
		text := fmt.Sprintf("%d.%02dMB", hundredths/100, hundredths%100)
		if err := got.Set(text); err != nil || got != hundredths*10_000 {
			t.Fatalf("%s is %d: %v", text, got, err)
		}
	}
	if err := got.Set("9007199254740993"); err != nil || got != 1<<53+1 {
		t.Errorf("got %d: %v", got, err)
	}
	for _, text := range []string{"", "MB", "-1", "4,5TB", "1.2.3", "16EiB", "1e3"} {
		if got.Set(text) == nil {
			t.Errorf("%q is taken for %d", text, got)
		}
	}
}
