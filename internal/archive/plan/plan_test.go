package plan

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// copiesOf reads one copy from each word: a state's name, after "-" if it is leaving or "+" if it is proved.
// "brief" and "long" are failing with such an outage, and "awaited" is absent.
func copiesOf(words ...string) (copies []Copy) {
	for i, word := range words {
		c := Copy{Provider: mesh.ProviderID(i), Leaving: word[0] == '-', Proved: word[0] == '+'}
		if c.Leaving || c.Proved {
			word = word[1:]
		}
		c.State = State(slices.Index(stateNames[:], word))
		switch word {
		case "brief":
			c.State, c.Outage = Failing, BriefOutage
		case "long":
			c.State, c.Outage = Failing, LongOutage
		case "awaited":
			c.State, c.Awaited = Absent, true
		}
		copies = append(copies, c)
	}
	return copies
}

func TestTheStepForAnItem(t *testing.T) {
	first := []mesh.ProviderID{0}
	for name, c := range map[string]struct {
		copies []Copy
		want   Step
	}{
		"a new item":                            {nil, Step{Add: 2}},
		"a reboot moves nothing":                {copiesOf("failing", "good"), Step{}},
		"an assigned copy counts":               {copiesOf("assigned", "good"), Step{}},
		"an absent copy is replaced":            {copiesOf("absent", "+good"), Step{Add: 1}},
		"and stays listed":                      {copiesOf("absent", "+good", "+good"), Step{}},
		"and is kept when it returns":           {copiesOf("+good", "+good", "+good"), Step{}},
		"an abandoned copy goes":                {copiesOf("abandoned", "+good", "+good"), Step{Release: first}},
		"a lost copy stays until replaced":      {copiesOf("lost", "+good"), Step{Add: 1}},
		"by a copy that is verified":            {copiesOf("lost", "+good", "+unverified"), Step{}},
		"and proved":                            {copiesOf("lost", "+good", "good"), Step{Prove: 1}},
		"a move adds first":                     {copiesOf("-good", "+good"), Step{Add: 1}},
		"and only once":                         {copiesOf("-unverified", "unverified", "unverified"), Step{}},
		"a move does not count a failing copy":  {copiesOf("-good", "+good", "+failing"), Step{Add: 1}},
		"a move ends":                           {copiesOf("-good", "+good", "+good"), Step{Release: first}},
		"one lapsed copy is not replaced":       {copiesOf("lapsed", "good"), Step{}},
		"but no item rests on lapsed ones only": {copiesOf("lapsed", "lapsed"), Step{Add: 1}},
	} {
		if got := Item(c.copies, 2); got.Add != c.want.Add || got.Prove != c.want.Prove || !slices.Equal(got.Release, c.want.Release) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestTheFewerCopiesAnItemHasLeftTheSoonerItGetsAnother(t *testing.T) {
	for words, want := range map[string]int{
		"good good good awaited":       0,
		"good good good absent":        1,
		"good good awaited awaited":    1,
		"good good long long":          0,
		"good brief brief brief":       1,
		"good brief":                   0,
		"good long":                    1,
		"good failing failing failing": 0,
		"good assigned long long":      0,
		"long long long long":          0,
		"good awaited awaited awaited": 2,
		"good good awaited":            1,
		"good good awaited -good":      2,
	} {
		copies := copiesOf(strings.Fields(words)...)
		if got := Item(copies, len(copies)).Add; got != want {
			t.Errorf("%s: adds %d, want %d", words, got, want)
		}
	}
}

// Commands with any wishes take one step each, while the states change at random.
func TestNoSequenceOfStepsGivesUpANeededCopyAndCalmEndsWithTheWantedNumber(t *testing.T) {
	for seed := range uint64(5000) {
		r := rand.New(rand.NewPCG(seed, 1))
		wanted, next := 1+r.IntN(4), mesh.ProviderID(0)
		var copies []Copy
		apply := func() Step {
			step := Item(copies, wanted)
			copies = slices.DeleteFunc(copies, func(c Copy) bool { return slices.Contains(step.Release, c.Provider) })
			sound := 0
			for _, c := range copies {
				sound += count(c.State == Good && c.Proved && !c.Leaving)
			}
			if len(step.Release) > 0 && sound < wanted {
				t.Fatalf("seed %d: releasing %v left %+v", seed, step.Release, copies)
			}
			for range step.Add {
				copies, next = append(copies, Copy{Provider: next, State: Unverified}), next+1
			}
			return step
		}
		for range 12 {
			for i := range copies {
				if copies[i].Leaving, copies[i].Proved = r.IntN(5) == 0, r.IntN(3) > 0; r.IntN(2) == 0 {
					copies[i].State = State(r.IntN(len(stateNames)) * r.IntN(2))
					copies[i].Outage, copies[i].Awaited = Outage(seed%3), copies[i].State == Absent && seed%2 == 1
				}
			}
			apply()
			if again := Item(copies, wanted); again.Add > 0 {
				t.Fatalf("seed %d: a second command adds to %+v", seed, copies)
			}
		}
		// The holders that stay come to pass, and the others are given up on.
		staying := 0
		for range 2 {
			for i, c := range copies {
				if copies[i].Proved = true; !c.State.Gone() {
					copies[i].State = Good
				} else if c.State == Absent {
					copies[i].State = Abandoned
				}
			}
			staying = max(staying, len(slices.DeleteFunc(slices.Clone(copies), Copy.Unwanted)))
			apply()
		}
		if len(copies) != max(staying, wanted) || slices.ContainsFunc(copies, Copy.Unwanted) {
			t.Fatalf("seed %d: wanting %d ended with %+v", seed, wanted, copies)
		}
	}
}

func TestAnItemWithAFullListOfHoldersIsRepaired(t *testing.T) {
	copies := copiesOf(append([]string{"+good"}, slices.Repeat([]string{"lost"}, catalog.MaxHolders-1)...)...)
	if step := Item(copies[:len(copies)-1], 2); step.Add != 1 {
		t.Fatalf("with room for a holder, the step is %+v", step)
	}
	if step := Item(copies, 2); step.Add+step.Prove+len(step.Release) == 0 {
		t.Errorf("the step is %+v", step)
	}
}

// fullList returns some copies, and then as many in one state as fill the list of holders.
func fullList(first, rest string) []Copy {
	words := strings.Fields(first)
	return copiesOf(append(words, slices.Repeat([]string{rest}, catalog.MaxHolders-len(words))...)...)
}

func TestAFullListGivesUpOnlyItsWorstCopyAndOnlyForOneThatIsWhole(t *testing.T) {
	for name, c := range map[string]struct {
		copies []Copy
		want   Step
	}{
		"a lost copy goes first":     {fullList("+good abandoned lost", "absent"), Step{Release: []mesh.ProviderID{2}}},
		"or else an abandoned one":   {fullList("+good", "abandoned"), Step{Release: []mesh.ProviderID{1}}},
		"the good copy is not read":  {fullList("good", "lost"), Step{Prove: 1}},
		"it is not verified":         {fullList("+unverified", "lost"), Step{}},
		"no copy is good":            {fullList("", "lost"), Step{}},
		"a move is under way":        {fullList("+good -good", "lost"), Step{}},
		"the new copy is listed":     {fullList("+good unverified", "lost"), Step{}},
		"there is room for that one": {fullList("+good", "lost")[:catalog.MaxHolders-1], Step{Add: 1}},
	} {
		if got := Item(c.copies, 2); got.Add != c.want.Add || got.Prove != c.want.Prove || !slices.Equal(got.Release, c.want.Release) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestAFullListAbandonsTheAbsentCopyThatIsLeastLikelyToReturn(t *testing.T) {
	copies := fullList("+good failing", "absent")
	for i := range copies[2:] {
		copies[2+i].Awaited = i != 5
	}
	short := slices.Clone(copies[1:])
	MakeRoom(short)
	MakeRoom(copies)
	if got := Item(copies, 3); !slices.Equal(got.Release, []mesh.ProviderID{7}) || slices.ContainsFunc(short, Copy.Unwanted) {
		t.Errorf("the step is %+v", got)
	}
}
