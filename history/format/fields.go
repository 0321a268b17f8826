package format

import (
	"maps"
	"slices"
)

// The required fields that this checker knows, by number. Those of a charter from 1 on are its parameters.
var (
	knownInBatch   = []int{undrawnField, statementsField, missingPartsField}
	knownInCharter = []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, archiveKeysField}
)

// firstTaggedRules is the version of the rules from which formats have tagged fields.
const firstTaggedRules = 7

// archiveKeysField has a charter's root and working keys. Only the roster signs what this checker reads.
const archiveKeysField = 45

// undrawnField has a batch's number of runs that had nothing to ask for.
const undrawnField = 1

// missingPartsField lists the inputs and modules of held jobs that are gone. No check depends on it.
const missingPartsField = 30

// statementsField has the parts of daemons' statements that a batch carries.
const statementsField = 25

// fields has the values of a list of tagged fields, by tag.
type fields map[int][]byte

// requiredTag returns the tag of a required field.
func requiredTag(number int) int { return 2*number + 1 }

// anyFields reads a list of tagged fields, whatever they are.
func (r *reader) anyFields() fields {
	all, last := fields{}, -1
	for range r.upTo(256) {
		tag := r.upTo(1<<32 - 1)
		if tag/2 <= last {
			r.refuse("field %d is repeated or out of order", tag/2)
		}
		all[tag], last = r.bytes(), tag/2
	}
	return all
}

// fields is anyFields, and refuses a required one that is not known.
func (r *reader) fields(known []int) fields {
	all := r.anyFields()
	for _, tag := range slices.Sorted(maps.Keys(all)) {
		if tag%2 == 1 && !slices.Contains(known, tag/2) {
			r.refuse("required field %d is unknown; upgrade this checker", tag/2)
		}
	}
	return all
}

// numberField returns the value of a required field that is one number. It is left out when that is 0.
func (r *reader) numberField(from fields, number int) int {
	data, present := from[requiredTag(number)]
	if !present {
		return 0
	}
	value := &reader{data: data}
	n := value.int()
	if value.end() != nil || n == 0 {
		r.refuse("field %d is not one number above 0", number)
	}
	return n
}

func (f fields) encode() []byte {
	encoded := number(len(f))
	for _, tag := range slices.Sorted(maps.Keys(f)) {
		encoded = slices.Concat(encoded, number(tag), text(string(f[tag])))
	}
	return encoded
}
