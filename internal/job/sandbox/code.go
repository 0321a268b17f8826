package sandbox

import "encoding/binary"

// Value types, and the opcodes that are written or treated specially.
const (
	typeI32, typeI64, typeF32, typeF64 = 0x7f, 0x7e, 0x7d, 0x7c
	typeFuncRef, typeExternRef         = 0x70, 0x6f
	typeNone, typeFunction             = 0x40, 0x60

	opUnreachable, opLoop, opIf, opEnd = 0x00, 0x03, 0x04, 0x0b
	opCall, opCallIndirect             = 0x10, 0x11
	opDrop, opSelect                   = 0x1a, 0x1b
	opLocalGet, opLocalTee             = 0x20, 0x22
	opGlobalGet, opGlobalSet           = 0x23, 0x24
	opMemoryGrow                       = 0x40
	opI32Const, opF32Const, opF64Const = 0x41, 0x43, 0x44
	opI32LtS, opI32Sub                 = 0x48, 0x6b
	opF32Eq, opF64Eq                   = 0x5b, 0x61
	opMisc                             = 0xfc
)

// decoded is an opcode and its first immediate, if that is a number.
type decoded struct {
	op  byte
	arg uint64
}

// instruction reads one instruction of WebAssembly 2.0 without SIMD.
func instruction(p *parser) (in decoded) {
	switch in.op = p.byte(); {
	case in.op <= 0x01, in.op == 0x05, in.op == opEnd, in.op == 0x0f, in.op == opDrop, in.op == opSelect,
		in.op >= 0x45 && in.op <= 0xc4, in.op == 0xd1: // no immediate
	case in.op <= opIf: // block, loop, if
		blockType(p)
	case in.op == 0x0c, in.op == 0x0d, in.op == opCall, in.op >= opLocalGet && in.op <= 0x26,
		in.op >= 0x3f && in.op <= 0x42, in.op == 0xd2: // an index or an integer
		in.arg = p.number()
	case in.op == opCallIndirect, in.op >= 0x28 && in.op <= 0x3e: // and loads and stores
		p.number()
		p.number()
	case in.op == 0x0e: // br_table
		p.each(func() { p.number() })
		p.number()
	case in.op == 0x1c: // typed select
		p.each(func() { valueType(p) })
	case in.op == 0xd0: // ref.null
		valueType(p)
	case in.op == opF32Const:
		p.take(4)
	case in.op == opF64Const:
		p.take(8)
	case in.op == opMisc:
		in.arg = miscellaneous(p)
	default:
		p.failf("opcode %#x is not supported; build without SIMD, threads, tail calls or exceptions", in.op)
	}
	return in
}

func blockType(p *parser) {
	if p.more() && p.rest[0] > typeNone && p.rest[0] < 0x80 {
		valueType(p)
	} else {
		p.number()
	}
}

// firstBulk is the first miscellaneous opcode that works on a whole range.
const firstBulk = 8

func miscellaneous(p *parser) uint64 {
	op := p.number()
	switch op {
	case 0, 1, 2, 3, 4, 5, 6, 7: // saturating conversions
	case 9, 11, 13, 16, 17:
		p.number()
	case 8, 10, 12, 14:
		p.number()
		p.number()
	default: // including table.grow, which no limit on memory covers
		p.failf("opcode 0xfc %d is not supported", op)
	}
	return op
}

// mayMakeNaN returns the float type that op yields, if the specification lets
// the processor choose the sign and payload of a NaN there. The rest only move
// bits, as do abs, neg and copysign.
func mayMakeNaN(op byte) byte {
	switch {
	case op >= 0x8d && op <= 0x97, op == 0xb6: // ceil to max; demote
		return typeF32
	case op >= 0x9b && op <= 0xa5, op == 0xbb: // ceil to max; promote
		return typeF64
	}
	return typeNone
}

// appendCanonical appends "x == x ? x : NaN" for the value on top of the stack.
// The two locals from scratch are an f32 and an f64.
func appendCanonical(b []byte, float byte, scratch uint64) []byte {
	nan, equal := []byte{opF32Const, 0, 0, 0xc0, 0x7f}, byte(opF32Eq)
	if float == typeF64 {
		nan, equal = []byte{opF64Const, 0, 0, 0, 0, 0, 0, 0xf8, 0x7f}, opF64Eq
		scratch++
	}
	b = append(appendOp(b, opLocalTee, scratch), nan...)
	b = appendOp(appendOp(b, opLocalGet, scratch), opLocalGet, scratch)
	return append(b, equal, opSelect)
}

func (w *rewriter) code(p *parser, count uint64) (bodies []byte) {
	if count != uint64(len(w.functions)) {
		p.failf("%d functions have %d bodies", len(w.functions), count)
	}
	var body []byte
	for _, kind := range w.functions {
		if kind >= uint64(len(w.paramCounts)) {
			p.failf("a function has unknown type %d", kind)
			break
		}
		body = w.function(body[:0], p.sized(), w.paramCounts[kind])
		bodies = appendSized(bodies, body)
	}
	return bodies
}

// function appends the rewritten form of one body.
func (w *rewriter) function(b []byte, p *parser, params uint64) []byte {
	cost := 1 + len(p.rest)/bytesPerFuel
	b, scratch := w.declareLocals(b, p, params)
	b = w.appendCheckpoint(b, cost)
	for p.more() {
		start := p.rest
		in := instruction(p)
		b = append(b, p.since(start)...)
		switch float := mayMakeNaN(in.op); {
		case float != typeNone:
			b = appendCanonical(b, float, scratch)
		case in.op == opLoop:
			b = w.appendCheckpoint(b, cost)
		case w.mayTakeLong(in):
			b = w.appendCheckpoint(b, bulkFuel)
		case (in.op == opGlobalSet || in.op == opGlobalGet) && in.arg >= w.globals:
			p.failf("unknown global %d", in.arg) // it would be valid once ours are added
		case in.op >= opLocalGet && in.op <= opLocalTee && in.arg >= scratch:
			p.failf("unknown local %d", in.arg) // ours hold NaNs as the processor made them
		}
	}
	return b
}

// mayTakeLong reports whether one instruction can work through all of memory
// without meeting a checkpoint: a bulk operation, or a call into the host.
func (w *rewriter) mayTakeLong(in decoded) bool {
	return in.op == opMisc && in.arg >= firstBulk || in.op == opCall && in.arg < w.imports || in.op == opCallIndirect
}

// declareLocals copies a body's locals, adds an f32 and an f64, and returns
// the index of the first of those.
func (w *rewriter) declareLocals(b []byte, p *parser, count uint64) ([]byte, uint64) {
	var groups []byte
	n := p.each(func() {
		start := p.rest
		count += min(p.number(), maxLocals+1)
		valueType(p)
		groups = append(groups, p.since(start)...)
	})
	if w.locals += count; count > maxLocals || w.locals > maxTotalLocals {
		p.failf("more than %d locals in a function, or %d in all", maxLocals, maxTotalLocals)
	}
	b = append(binary.AppendUvarint(b, n+2), groups...)
	return append(b, 1, typeF32, 1, typeF64), count
}
