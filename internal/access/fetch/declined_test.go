package fetch

import (
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/bubble"
)

// declines is how a daemon answers a challenge of a copy that it lacks.
const declines = "HTTP/1.1 404 Not Found\r\nContent-Length: 13\r\n\r\n" + content.MissingText + "\n"

func TestOneRelayCannotDeclineACopyForItsProvider(t *testing.T) {
	for _, c := range []struct {
		conducts     []string
		direct, want bool
	}{
		{[]string{declines, hangs}, true, true},
		{[]string{declines, declines}, false, true},
		{[]string{declines, saysMissing}, false, true},
		{[]string{swallows, declines, declines}, true, true},
		{[]string{declines}, false, false},
		{[]string{declines, hangs}, false, false},
		{[]string{saysMissing, hangs}, false, false},
		{[]string{hangs, declines}, true, false},
		{[]string{declines, declines, saysNoTunnel}, false, false},
	} {
		bubble.Test(t, func(t *testing.T) {
			if _, got, err := (&fakeWays{conducts: c.conducts}).challenge(t, c.direct, 0, 1024); got != mesh.NoAnswer || Declined(err) != c.want {
				t.Errorf("%+v: %v, %v", c, got, err)
			}
		})
	}
}

func TestAMovingProviderDeclinesACopyOnlyIfNoAddressMayHaveIt(t *testing.T) {
	daemon := Source{URL: moving.URL, Else: &Source{URL: moving.Else.URL}}
	for pair, want := range map[[2]string]bool{{declines, declines}: true, {declines, hangs}: false, {declines, refuses}: false} {
		bubble.Test(t, func(t *testing.T) {
			for i := range pair {
				if _, _, err := mover(0, either(&pair[i], &pair[1-i])).Challenge(t.Context(), daemon, nineBytes, 9, 0, 9); Declined(err) != want {
					t.Errorf("%q and then %q gave %v", pair[i], pair[1-i], err)
				}
			}
		})
	}
}
