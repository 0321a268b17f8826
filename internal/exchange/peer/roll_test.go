package peer

import (
	"math"
	"testing"
)

func TestCallsAreAnsweredAsTheirNumbersWrapAround(t *testing.T) {
	a, _ := pair(t, nil)
	a.calls.Store(math.MaxUint16 - 2)
	for range 5 {
		a.Call()
		eventually(t, "the peer answers", func() bool { return a.Answers(everyone) == 1 })
	}
}

func TestAPeerCountsOnceWhateverItAnswers(t *testing.T) {
	a, b := pair(t, nil)
	liar := b.links()[0]
	a.Call()
	for number := range uint16(100) {
		liar.hearRoll(kindCall, number)
		b.Send(a.member.ID, Urgent, []byte("after the answer"))
		a.expect(t, Message)
	}
	a.links()[0].hearRoll(kindAnswer, 1)
	if a.Answers(everyone) != 1 {
		t.Errorf("%d answers from one peer", a.Answers(everyone))
	}
}

func TestAFloodOfCallsQueuesOneAnswer(t *testing.T) {
	l := newLink(&remote{network: &Network{}}, nil, nil)
	for number := range uint16(math.MaxUint16) {
		l.hearRoll(kindCall, number)
	}
	if frames := l.takeFrames(nil); len(frames) != headerSize || len(l.takeFrames(nil)) != 0 {
		t.Errorf("%d bytes were queued", len(frames))
	}
}
