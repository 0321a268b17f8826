package pace

import (
	"crypto/rand"
	"errors"
	"testing"
)

func TestScenariosShareTheMachineOnlyWhereTheyFit(t *testing.T) {
	for _, c := range []struct {
		machine int
		running []int
		next    int
		fits    bool
	}{
		{32, []int{8, 6, 4, 4, 4}, 2, true},
		{32, []int{16, 14}, 4, false},
		{32, []int{24}, 2, false},
		{32, []int{2}, 24, false},
		{8, []int{4}, 4, true},
		{2, []int{2}, 2, false},
		{2, nil, 24, true},
	} {
		machine := pool{rand.Text(), c.machine}
		var releases []func()
		hold := func(cores int) error {
			release, err := machine.take(cores)
			if err == nil {
				releases = append(releases, release)
			}
			return err
		}
		for _, cores := range c.running {
			if err := hold(cores); err != nil {
				t.Fatalf("%+v: %v", c, err)
			}
		}
		if err := hold(c.next); c.fits && err != nil || !c.fits && !errors.Is(err, errBusy) {
			t.Errorf("%+v: %v", c, err)
		}
		for _, release := range releases {
			release()
		}
		release, err := machine.take(c.machine)
		if err != nil {
			t.Fatalf("%+v: cores are still held afterwards: %v", c, err)
		}
		release()
	}
}
