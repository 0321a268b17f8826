package patience

import (
	"testing"
	"time"
)

func TestAtTheDefaultsNoJobWaitsThreeMinutesForOneProvider(t *testing.T) {
	const limit = 2 * time.Minute
	for usual := time.Duration(0); usual <= limit+20*time.Second; usual += time.Second {
		if late := Default.Late(limit, usual); late >= 177*time.Second || late <= usual || late < Default.Least {
			t.Errorf("where jobs take %v, one is late after %v", usual, late)
		}
	}
}

func TestLongJobsAreNotLateWhileTheyTakeTheirUsualTime(t *testing.T) {
	const limit = time.Hour
	if late := Default.Late(limit, 0); late <= limit {
		t.Errorf("the first job is late after %v", late)
	}
	if late := Default.Late(limit, 40*time.Minute); late != 50*time.Minute {
		t.Errorf("a later one is late after %v", late)
	}
}

func TestAFewSlowJobsDoNotStretchWhatIsUsual(t *testing.T) {
	var times Times
	times.Add(time.Millisecond)
	if times.Usual() != 0 {
		t.Error("one job is enough")
	}
	for i := range 1000 {
		took := time.Second
		if i%16 == 0 {
			took = time.Hour
		}
		times.Add(took)
	}
	if usual := times.Usual(); usual != time.Second {
		t.Errorf("it is %v", usual)
	}
	for range keptTimes / 8 {
		times.Add(time.Minute)
	}
	if usual := times.Usual(); usual != time.Minute {
		t.Errorf("after jobs have become slower, it is %v", usual)
	}
}
