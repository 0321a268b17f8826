package catalog

import "bytes"

// A RecordList is a RecordReader for the few records that one change writes.
type RecordList []listedRecord

type listedRecord struct {
	key   RecordKey
	value []byte
}

// Add appends a copy of a record, unless its value is empty. The keys must rise.
func (l *RecordList) Add(key RecordKey, value []byte) {
	if len(value) > 0 {
		*l = append(*l, listedRecord{key, bytes.Clone(value)})
	}
}

// Record implements RecordReader.
func (l RecordList) Record(key RecordKey) (value []byte, _ error) {
	err := l.Records(key.Kind, key.ID[:], func(_ RecordID, found []byte) error { value = found; return nil })
	return value, err
}

// Records implements RecordReader.
func (l RecordList) Records(kind uint8, prefix []byte, visit func(RecordID, []byte) error) error {
	for _, r := range l {
		if r.key.Kind == kind && bytes.HasPrefix(r.key.ID[:], prefix) {
			if err := visit(r.key.ID, r.value); err != nil {
				return err
			}
		}
	}
	return nil
}
