package sandbox

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
)

const (
	wasmHeader = "\x00asm\x01\x00\x00\x00"
	pageSize   = 64 << 10

	// wazero allocates for these as the module declares them.
	maxTables      = 4
	maxTableSize   = 1 << 18
	maxLocals      = 50_000  // in one function
	maxTotalLocals = 1 << 22 // in all
)

// Section IDs.
const (
	sectionCustom = iota
	sectionType
	sectionImport
	sectionFunction
	sectionTable
	sectionMemory
	sectionGlobal
	sectionExport
	sectionStart
	sectionElement
	sectionCode
	sectionData
	sectionDataCount
)

// sectionOrder lists the sections that a job may have, as they must appear.
var sectionOrder = []byte{sectionType, sectionImport, sectionFunction, sectionTable, sectionMemory,
	sectionGlobal, sectionExport, sectionElement, sectionDataCount, sectionCode, sectionData}

// rewriter walks a module once. It leaves validation to wazero, but refuses
// every count that the module's bytes do not back, which wazero would trust.
type rewriter struct {
	pages       uint64
	paramCounts []uint64 // by type
	functions   []uint64 // the type of each body
	imports     uint64
	globals     uint64
	locals      uint64
}

// rewrite returns a module that computes the same, except that its memory has
// at most the given pages, its NaNs have the same bits on every processor, and
// it can always be interrupted. Custom sections are dropped.
func rewrite(module []byte, pages uint64) (out []byte, err error) {
	body, ok := bytes.CutPrefix(module, []byte(wasmHeader))
	if !ok {
		return nil, errors.New("not a WebAssembly binary of version 1")
	}
	w, sections := rewriter{pages: pages}, splitSections(&parser{body, &err})
	out = append(make([]byte, 0, len(module)+len(module)/4), wasmHeader...)
	for _, id := range sectionOrder {
		p := sections[id]
		if p == nil && id == sectionDataCount {
			continue
		} else if p == nil {
			p = &parser{[]byte{0}, &err} // an empty list
		}
		count, entries := w.section(id, p)
		p.end("a section")
		if id == sectionData && sections[sectionDataCount] == nil { // only that section lets code name a segment
			count, entries = joinSegments(count, entries)
		}
		added, n := w.addition(id)
		out = appendSized(append(out, id), slices.Concat(binary.AppendUvarint(nil, count+n), entries, added))
	}
	return out, err
}

func splitSections(p *parser) map[byte]*parser {
	sections := make(map[byte]*parser)
	for p.more() {
		switch id, section := p.byte(), p.sized(); {
		case id == sectionCustom:
		case id == sectionStart:
			p.failf("it has a start section; a job begins at _start")
		case !slices.Contains(sectionOrder, id) || sections[id] != nil:
			p.failf("section %d is repeated or not supported", id)
		default:
			sections[id] = section
		}
	}
	return sections
}

// section reads a section's list, and returns its count and rewritten entries.
func (w *rewriter) section(id byte, p *parser) (count uint64, entries []byte) {
	count = p.number()
	start := p.rest
	switch id {
	case sectionMemory:
		return count, w.memory(p, count)
	case sectionCode:
		return count, w.code(p, count)
	case sectionType:
		p.repeat(count, func() { w.functionType(p) })
	case sectionImport:
		w.imports = count
		p.repeat(count, func() { importedFunction(p) })
	case sectionFunction:
		p.repeat(count, func() { w.functions = append(w.functions, p.number()) })
	case sectionTable:
		if p.repeat(count, func() { table(p) }); count > maxTables {
			p.failf("more than %d tables", maxTables)
		}
	case sectionGlobal:
		w.globals = count
		p.repeat(count, func() { valueType(p); p.byte(); constant(p) })
	case sectionExport:
		p.repeat(count, func() { p.sized(); p.byte(); p.number() })
	case sectionElement:
		p.repeat(count, func() { element(p) })
	case sectionData:
		p.repeat(count, func() { data(p) })
	}
	return count, start
}

func (w *rewriter) functionType(p *parser) {
	if p.byte() != typeFunction {
		p.failf("only function types are supported")
	}
	w.paramCounts = append(w.paramCounts, p.each(func() { valueType(p) }))
	p.each(func() { valueType(p) })
}

func valueType(p *parser) {
	switch t := p.byte(); t {
	case typeI32, typeI64, typeF32, typeF64, typeFuncRef, typeExternRef:
	default:
		p.failf("value type %#x is not supported; build without SIMD", t)
	}
}

func importedFunction(p *parser) {
	p.sized()
	p.sized()
	if p.byte() != 0 {
		p.failf("it imports something other than a function")
	}
	p.number()
}

// limits reads a least and a greatest size, and caps the latter at most.
func limits(p *parser, what string, most uint64) (least, greatest uint64) {
	flags := p.byte()
	least, greatest = p.number(), most
	if flags == 1 {
		greatest = min(p.number(), most)
	} else if flags > 1 {
		p.failf("shared and 64-bit memories are not supported")
	}
	if least > most {
		p.failf("it starts with %d %s, over the limit of %d", least, what, most)
	}
	return least, greatest
}

func table(p *parser) {
	valueType(p)
	limits(p, "table entries", maxTableSize)
}

func (w *rewriter) memory(p *parser, count uint64) []byte {
	if count != 1 {
		p.failf("it must have one memory")
	}
	least, greatest := limits(p, "memory pages of 64 KiB", w.pages)
	return binary.AppendUvarint(binary.AppendUvarint([]byte{1}, least), greatest)
}

// constant skips a constant expression.
func constant(p *parser) {
	for p.more() && instruction(p).op != opEnd {
	}
}

func element(p *parser) {
	const passive, explicit, expressions = 1, 2, 4
	flags := p.number()
	if flags&passive == 0 {
		if flags&explicit != 0 {
			p.number()
		}
		constant(p)
	}
	switch {
	case flags&(passive|explicit) == 0:
	case flags&expressions != 0:
		valueType(p)
	default:
		p.byte()
	}
	if flags&expressions != 0 {
		p.each(func() { instruction(p); constant(p) })
	} else {
		p.each(func() { p.number() })
	}
}

func data(p *parser) {
	const passive, explicit = 1, 2
	flags := p.number()
	if flags == explicit {
		p.number()
	}
	if flags != passive {
		constant(p)
	}
	p.sized()
}
