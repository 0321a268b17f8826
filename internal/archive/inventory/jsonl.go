package inventory

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

func (p *parser) readJSON(r io.Reader) error {
	lines := bufio.NewScanner(r)
	lines.Buffer(nil, 2*MaxLine)
	var object jsonObject
	for line := 1; lines.Scan(); line++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		cells, err := object.cells(lines.Bytes())
		if err != nil {
			err = p.fail(line, err)
		} else {
			err = p.row(line, cells[hashColumn], cells[sizeColumn], cells[providerColumn], cells[copyingColumn], cells[stripesColumn])
		}
		if err != nil {
			return err
		}
	}
	return lines.Err()
}

// A jsonObject decodes lines, remembering which keys were which columns.
type jsonObject struct {
	fields  map[string]json.RawMessage
	keys    []string
	at      [columns]int
	remarks []remark
}

func (o *jsonObject) cells(line []byte) (cells [columns]string, err error) {
	clear(o.fields)
	if err := json.Unmarshal(line, &o.fields); err != nil {
		return cells, fmt.Errorf("not one whole JSON object: %w", err)
	}
	if len(o.keys) != len(o.fields) || slices.ContainsFunc(o.keys, func(key string) bool { return o.fields[key] == nil }) {
		keys := slices.Collect(maps.Keys(o.fields))
		at, err := findColumns(keys)
		if err != nil {
			return cells, err
		}
		o.keys, o.at, o.remarks = keys, at, findRemarks(keys, at)
	}
	for _, column := range o.remarks {
		var value any
		_ = json.Unmarshal(o.fields[o.keys[column.at]], &value) // it is valid, and a number out of range names nothing
		if err := column.check(textsIn(value)...); err != nil {
			return cells, err
		}
	}
	if len(o.keys) == 0 || o.at[hashColumn] < 0 || o.at[sizeColumn] < 0 {
		return cells, errors.New(`the object needs the keys "hash" and "size"`)
	}
	for column, i := range o.at {
		if i < 0 {
			continue
		}
		if raw := o.fields[o.keys[i]]; column == copyingColumn {
			cells[column] = strings.Trim(string(raw), `"`)
		} else if cells[column], err = jsonText(raw); err != nil {
			return cells, err
		}
		if repeatsKey(line, o.keys[i]) {
			return cells, fmt.Errorf("two keys are named %q", o.keys[i])
		}
	}
	return cells, nil
}

// repeatsKey reports whether a valid object has a key twice. Decoding it keeps only the last value.
func repeatsKey(object []byte, key string) bool {
	if bytes.Count(object, []byte(key)) < 2 {
		return false
	}
	tokens, count := json.NewDecoder(bytes.NewReader(object)), 0
	for _, err := tokens.Token(); err == nil && tokens.More(); err = tokens.Decode(new(json.RawMessage)) {
		if name, _ := tokens.Token(); name == key { // Decode meets any error again
			count++
		}
	}
	return count > 1
}

// textsIn returns the strings in a decoded value, however deep.
func textsIn(value any) (texts []string) {
	switch value := value.(type) {
	case string:
		return []string{value}
	case []any:
		for _, part := range value {
			texts = append(texts, textsIn(part)...)
		}
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(value)) {
			texts = append(texts, textsIn(value[key])...)
		}
	}
	return texts
}

// jsonText returns a string's value, or a number's digits.
func jsonText(raw json.RawMessage) (text string, err error) {
	if raw[0] == '-' || '0' <= raw[0] && raw[0] <= '9' {
		// In JSON a point is always a decimal point; the zeros keep it from
		// being read as a separator of thousands.
		if bytes.ContainsRune(raw, '.') && !bytes.ContainsAny(raw, "eE") {
			return string(raw) + "000", nil
		}
		return string(raw), nil
	}
	if json.Unmarshal(raw, &text) != nil {
		return "", fmt.Errorf("%.80s is neither text nor a number", raw)
	}
	return text, nil
}
