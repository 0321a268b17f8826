package fan

import (
	"slices"
	"testing"
)

func TestSilenceMultipliesTheWidthUpToItsCap(t *testing.T) {
	for rule, want := range map[Rule][]int{
		{First: 1, Growth: 1, Most: 6}:  {1, 2, 4, 6, 6},
		{First: 2, Growth: 3, Most: 64}: {2, 8, 32, 64, 64},
	} {
		var widths []int
		for unanswered := 0; len(widths) < len(want); unanswered += rule.Width(unanswered) {
			widths = append(widths, rule.Width(unanswered))
		}
		if !slices.Equal(widths, want) {
			t.Errorf("%+v gives the widths %v, want %v", rule, widths, want)
		}
	}
}

func TestEverySourceIsPickedBeforeAnyIsPickedAgain(t *testing.T) {
	cursor := Cursor(4)
	odd := func(source int) bool { return source%2 == 1 }
	for _, step := range []struct {
		count int
		want  []int
	}{{1, []int{5}}, {2, []int{7, 1}}, {0, nil}, {9, []int{3, 5, 7, 1}}} {
		if got := cursor.Pick(8, step.count, odd); !slices.Equal(got, step.want) {
			t.Fatalf("picked %v, want %v", got, step.want)
		}
	}
	if got := cursor.Pick(0, 1, odd); got != nil {
		t.Fatalf("picked %v of no sources", got)
	}
}
