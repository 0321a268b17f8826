// Package repack frees the room that stripes make needless, for repair, the service and drop.
//
// It releases the whole copies of items that have been converted, and has package packer write anew the stripes that
// are short, or that hold dropped bytes (choose.go). A stripe that no item needs any more is then retired: one change
// deletes its layouts and its records, and drops its shards.
//
// Nothing is remembered between runs. Each item has one best layout (survey.go), which always stays. Whatever else stores it may go once
//
//  1. that layout, or for an old stripe the best one that has settled, has just been read, and checked against the item's ID and the IDs of all its shards (prove.go); and
//  2. its stripes pass plan.Stripe.Settled, by the newest verdict, at the moment of signing (free.go).
//
// A stripe that the root has withdrawn bytes from does not wait for audits: plan.Stripe.Passing is then the test.
package repack
