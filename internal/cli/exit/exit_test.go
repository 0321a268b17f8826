package exit

import (
	"errors"
	"fmt"
	"testing"
)

func TestAFailureOutranksAnAnswerOfNo(t *testing.T) {
	failure := errors.New("not sent")
	no := NegativeError(errors.Join(errors.New("a stripe is left"), errors.New("a copy is left")))
	for _, c := range []struct {
		err  error
		want int
	}{
		{no, Negative},
		{fmt.Errorf("withdrawing: %w", errors.Join(no, nil, errors.Join(no))), Negative},
		{errors.Join(no, failure), Failure},
		{errors.Join(failure, no), Failure},
		{fmt.Errorf("withdrawing: %w", errors.Join(no, errors.Join(no, failure))), Failure},
		{errors.Join(UsageError(failure), failure), Usage},
	} {
		if got, _ := CodeOf(c.err); got != c.want {
			t.Errorf("%q has the code %d, want %d", c.err, got, c.want)
		}
	}
}
