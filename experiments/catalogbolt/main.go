// Command catalogbolt stores a generated catalog in bbolt, the rival to the
// catalog's own packs (journal/decisions/catalog-storage.md). It leaves out hashing and
// old versions, so its figures flatter the rival.
//
//	go run ./catalogbolt -items 12000000 -dir /var/tmp
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/bbolt"

	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
)

// itemsPerCommit bounds the dirty pages that a transaction holds in memory.
const itemsPerCommit = 250_000

var itemsBucket, placementsBucket = []byte("items"), []byte("placements")

func main() {
	items := flag.Int("items", 1_200_000, "items, with three copies each and a provider for every 300")
	parent := flag.String("dir", os.TempDir(), "where to put the database while this runs")
	flag.Parse()
	if err := run(*parent, *items); err != nil {
		log.Fatal(err)
	}
}

func run(parent string, items int) error {
	dir, err := os.MkdirTemp(parent, "catalogbolt")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	db, err := bbolt.Open(filepath.Join(dir, "db"), 0o600, &bbolt.Options{NoSync: true, FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return err
	}
	defer db.Close()
	start := time.Now()
	counts, err := load(db, items)
	if err != nil {
		return err
	}
	return db.View(func(tx *bbolt.Tx) error {
		fmt.Printf("import %v, %d MB\n", time.Since(start).Round(time.Second), tx.Size()/1e6)
		largest := 0
		for p, count := range counts {
			if count > counts[largest] {
				largest = p
			}
		}
		fmt.Printf("nth: %v at a random provider, %v at the largest (%d copies)\n",
			timeNth(tx, counts, func() int { return rand.IntN(len(counts)) }), timeNth(tx, counts, func() int { return largest }), counts[largest])
		return nil
	})
}

func load(db *bbolt.DB, items int) (counts []int, err error) {
	counts = make([]int, items/300)
	var pending []catalog.Item
	flush := func(tx *bbolt.Tx) error { return store(tx, pending, counts) }
	for it := range catalogtest.Uneven(items, len(counts), 3) {
		it.Holders = append([]catalog.Holder(nil), it.Holders...)
		if pending = append(pending, it); len(pending) == itemsPerCommit {
			if err := db.Update(flush); err != nil {
				return nil, err
			}
			pending = pending[:0]
		}
	}
	return counts, db.Update(flush)
}

// store writes in key order within each transaction, which is bbolt's best case.
func store(tx *bbolt.Tx, batch []catalog.Item, counts []int) error {
	items, err := tx.CreateBucketIfNotExists(itemsBucket)
	if err != nil {
		return err
	}
	placements, err := tx.CreateBucketIfNotExists(placementsBucket)
	if err != nil {
		return err
	}
	items.FillPercent, placements.FillPercent = 1, 0.9
	held := make([][]*catalog.Item, len(counts))
	for i := range batch {
		it := &batch[i]
		value := binary.AppendUvarint(nil, it.Size)
		for _, h := range it.Holders {
			value = binary.AppendUvarint(binary.AppendUvarint(value, uint64(h.Provider)), uint64(h.Due))
			held[h.Provider] = append(held[h.Provider], it)
		}
		if err := items.Put(it.ID[:], value); err != nil {
			return err
		}
	}
	for p, list := range held {
		counts[p] += len(list)
		for _, it := range list {
			if err := placements.Put(append(prefix(p), it.ID[:]...), binary.AppendUvarint(nil, it.Size)); err != nil {
				return err
			}
		}
	}
	return nil
}

// prefix is a provider's ID and a due epoch of zero.
func prefix(p int) []byte { return append(binary.BigEndian.AppendUint32(nil, uint32(p)), 0) }

// timeNth draws a placement evenly. A B+tree without counts has to walk to it.
func timeNth(tx *bbolt.Tx, counts []int, pick func() int) time.Duration {
	const draws = 2000
	cursor, start := tx.Bucket(placementsBucket).Cursor(), time.Now()
	for range draws {
		p := pick()
		cursor.Seek(prefix(p))
		for range rand.IntN(counts[p]) {
			cursor.Next()
		}
	}
	return time.Since(start) / draws
}
