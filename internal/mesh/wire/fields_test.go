package wire

import (
	"bytes"
	"errors"
	"testing"
)

// Two releases of one container: the later knows a required and an optional field more.
var (
	earlier, later = NewSchema("thing"), NewSchema("thing")

	size   = Required(earlier, 5, "size", WriteUint[uint64], ReadNonzero)
	_      = Required(later, 5, "size", WriteUint[uint64], ReadNonzero)
	hint   = Optional(later, 2, "hint", WriteUint[uint64], ReadNonzero)
	cipher = Required(later, 9, "cipher", WriteUint[uint64], ReadNonzero)
)

func encoded(f Fields) []byte {
	var w Writer
	f.Write(&w)
	return w.Buf
}

func decoded(s *Schema, data []byte) (Fields, error) {
	r := NewReader("thing", data)
	f := s.Read(r)
	return f, r.Close()
}

func TestFieldsHaveOneEncodingWhateverTheOrderOfSetting(t *testing.T) {
	var a, b Fields
	size.Set(&a, 300)
	hint.Set(&a, 1)
	hint.Set(&b, 9)
	cipher.Set(&b, 1)
	size.Set(&b, 300)
	hint.Set(&b, 1)
	cipher.Clear(&b)
	if want := []byte{2, 4, 1, 1, 11, 2, 0xac, 2}; a != b || !bytes.Equal(encoded(a), want) || a.Size() != len(want) {
		t.Errorf("%x and %x, want %x", encoded(a), encoded(b), want)
	}
	size.Clear(&a)
	hint.Clear(&a)
	if a != (Fields{}) {
		t.Errorf("%x is left", encoded(a))
	}
}

func TestAnUnknownOptionalFieldSurvivesAnEdit(t *testing.T) {
	var written Fields
	hint.Set(&written, 7)
	edited, err := decoded(earlier, encoded(written))
	if err != nil {
		t.Fatal(err)
	}
	size.Set(&edited, 1)
	again, err := decoded(later, encoded(edited))
	if got, _ := hint.Get(again); err != nil || got != 7 {
		t.Errorf("hint %d, %v", got, err)
	}
}

func TestAnUnknownRequiredFieldAsksForAnUpgrade(t *testing.T) {
	var f Fields
	cipher.Set(&f, 1)
	if _, err := decoded(earlier, encoded(f)); !errors.Is(err, ErrTooNew) || !errors.Is(earlier.Check(f), ErrTooNew) {
		t.Errorf("the earlier release: %v", err)
	}
	if _, err := decoded(later, encoded(f)); err != nil {
		t.Errorf("the later release: %v", err)
	}
}

func TestAMalformedOptionalFieldIsAbsentInEveryRelease(t *testing.T) {
	for _, s := range []*Schema{earlier, later} {
		f, err := decoded(s, []byte{1, 4, 1, 0})
		if _, present := hint.Get(f); err != nil || present {
			t.Errorf("present is %v, %v", present, err)
		}
	}
}

func TestMalformedFieldsAreRefused(t *testing.T) {
	for name, data := range map[string][]byte{
		"out of order":           {2, 11, 1, 1, 4, 1, 1},
		"optional and required":  {2, 10, 1, 1, 11, 1, 1},
		"a bad required value":   {1, 11, 1, 0},
		"bytes after that value": {1, 11, 2, 1, 1},
		"cut short":              {1, 4, 5, 1},
	} {
		if _, err := decoded(later, data); !errors.Is(err, ErrMalformed) || errors.Is(err, ErrTooNew) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzFields(f *testing.F) {
	f.Add([]byte{2, 4, 1, 1, 11, 2, 0xac, 2})
	f.Fuzz(func(t *testing.T, data []byte) {
		fields, err := decoded(later, data)
		if err != nil {
			return
		}
		var fromText Fields
		text, _ := fields.MarshalText()
		if err := fromText.UnmarshalText(text); err != nil || fromText != fields || !bytes.Equal(encoded(fields), data) {
			t.Errorf("%x encodes as %x and as %s (%v)", data, encoded(fields), text, err)
		}
	})
}
