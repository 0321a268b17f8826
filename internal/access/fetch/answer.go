package fetch

import (
	"context"
	"time"
)

type answerKey struct{}

// OnAnswer returns a context whose reads call heard whenever a provider begins to answer with data. Nothing is verified by then.
// That tells a provider that is silent from a line too full to carry a group in time.
func OnAnswer(ctx context.Context, heard func()) context.Context {
	return context.WithValue(ctx, answerKey{}, heard)
}

// NoteAnswer calls the function that OnAnswer gave a context, if there is one.
func NoteAnswer(ctx context.Context) {
	if heard, ok := ctx.Value(answerKey{}).(func()); ok {
		heard()
	}
}

type pauseKey struct{}

// OnPause returns a context whose reads call heard before they wait out an inspection's pause, with the length of that wait.
func OnPause(ctx context.Context, heard func(time.Duration)) context.Context {
	return context.WithValue(ctx, pauseKey{}, heard)
}

// NotePause calls the function that OnPause gave a context, if there is one.
func NotePause(ctx context.Context, lasts time.Duration) {
	if heard, ok := ctx.Value(pauseKey{}).(func(time.Duration)); ok {
		heard(lasts)
	}
}
