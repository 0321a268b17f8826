package fetch

import "context"

type answerKey struct{}

// OnAnswer returns a context whose reads call heard whenever a provider begins to answer. Nothing is verified by then.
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
