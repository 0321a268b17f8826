package sandbox

import (
	"encoding/binary"
	"fmt"
)

// parser reads WebAssembly's binary format, whose numbers, unlike those of
// package wire, may be padded. After an error it returns only zeros.
type parser struct {
	rest []byte
	err  *error // shared with the parsers of enclosing parts
}

func (p *parser) failf(format string, args ...any) {
	if *p.err == nil {
		*p.err = fmt.Errorf(format, args...)
	}
	p.rest = nil
}

func (p *parser) more() bool { return *p.err == nil && len(p.rest) > 0 }

func (p *parser) take(n uint64) []byte {
	if n > uint64(len(p.rest)) {
		p.failf("cut short")
		return nil
	}
	taken := p.rest[:n]
	p.rest = p.rest[n:]
	return taken
}

func (p *parser) byte() byte {
	if b := p.take(1); b != nil {
		return b[0]
	}
	return 0
}

// number reads an unsigned LEB128 number, or skips a signed one.
func (p *parser) number() (v uint64) {
	for shift := 0; shift < 70; shift += 7 {
		b := p.byte()
		if v |= uint64(b&0x7f) << shift; b < 0x80 {
			return v
		}
	}
	p.failf("a number is too long")
	return 0
}

// sized reads a length, and returns a parser for that many bytes.
func (p *parser) sized() *parser { return &parser{p.take(p.number()), p.err} }

// each reads a count, calls element that many times, and returns the count.
func (p *parser) each(element func()) uint64 {
	n := p.number()
	p.repeat(n, element)
	return n
}

// repeat calls element n times. Every element takes a byte or more, so a false
// count soon fails.
func (p *parser) repeat(n uint64, element func()) {
	for ; n > 0 && *p.err == nil; n-- {
		element()
	}
}

// since returns what has been read since rest was p.rest.
func (p *parser) since(rest []byte) []byte { return rest[:len(rest)-len(p.rest)] }

func (p *parser) end(what string) {
	if p.more() {
		p.failf("%d bytes follow the end of %s", len(p.rest), what)
	}
}

func appendSized(b, part []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(part))), part...)
}
