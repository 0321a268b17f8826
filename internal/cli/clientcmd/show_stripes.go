package clientcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/auditmesh/auditmesh/client"
)

// itemQuestion returns the question that shows all of an item. For one in no stripe, verifiers of every release know it.
func itemQuestion(ctx context.Context, v *client.Verdict, id client.ItemID) (client.Question, error) {
	item, err := v.Item(ctx, id)
	if errors.Is(err, client.ErrNotFound) || err == nil && len(item.Layouts) == 0 {
		return client.Question{Kind: client.AskItem, Item: id}, nil
	}
	return client.Question{Kind: client.AskLocation, Item: id}, err
}

// addFurtherStripes adds the stripes of a huge item that one answer has no room for, and returns their questions.
func addFurtherStripes(ctx context.Context, v *client.Verdict, item *client.Item) (questions []client.Question, _ error) {
	if item == nil {
		return nil, nil
	}
	for _, id := range item.StripeIDs() {
		if slices.ContainsFunc(item.Stripes, func(s *client.Stripe) bool { return s.ID == id }) {
			continue
		}
		questions = append(questions, client.Question{Kind: client.AskStripe, Stripe: id})
		if s, err := v.Stripe(ctx, id); err == nil {
			item.Stripes = append(item.Stripes, s)
		} else if !errors.Is(err, client.ErrNotFound) {
			return nil, err
		}
	}
	return questions, nil
}

func printLayouts(w io.Writer, epoch client.Epoch, item *client.Item) {
	fmt.Fprintf(w, "Item %s has %d bytes, and lies in %s.\n", item.ID, item.Size, counted(len(item.StripeIDs()), "stripe"))
	if margin, coded := item.Margin(); coded {
		fmt.Fprintf(w, "In epoch %d, %s.\n", epoch, marginText(margin))
	}
	for _, s := range item.Stripes {
		fmt.Fprintln(w)
		printStripe(w, epoch, s)
	}
}

func marginText(margin int) string {
	switch {
	case margin < 0:
		return fmt.Sprintf("too few of its shards pass: it is %d short", -margin)
	case margin == 0:
		return "it can be read, but no further shard may fail"
	}
	return fmt.Sprintf("it can be read, with a margin of %s", counted(margin, "shard"))
}

func printStripe(w io.Writer, epoch client.Epoch, s *client.Stripe) {
	fmt.Fprintf(w, "Stripe %s needs %d of its %d shards. In epoch %d, %d pass.\n", s.ID, s.Code.K, s.Code.N, epoch, s.Passing())
	fmt.Fprintln(w, "SHARD\tPROVIDER\tCOPY\tSCORE\tURL")
	for i, shard := range s.Shards {
		if len(shard.Holders) == 0 {
			fmt.Fprintf(w, "%d\t-\tno holder\t-\t-\n", i)
		}
		for _, h := range shard.Holders {
			fmt.Fprintf(w, "%d\t", i)
			printHolder(w, h)
		}
	}
}

// shardHolders returns the providers that hold the shards of some stripes.
func shardHolders(stripes ...*client.Stripe) (rows []client.Provider) {
	for _, s := range stripes {
		for _, shard := range s.Shards {
			for _, h := range shard.Holders {
				rows = append(rows, h.Provider)
			}
		}
	}
	return rows
}

// counted returns a number with its noun, such as "1 shard" or "2 shards".
func counted(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprint(n, " ", noun)
}
