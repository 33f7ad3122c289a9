package pagestore

import "encoding/binary"

// A Delta turns a page into its next form. It is made by going through both from their starts.
// The zero value changes nothing.
type Delta struct {
	// Each edit is three numbers, the bytes to keep, to drop and to insert, and then those to insert.
	edits []byte
	kept  int
}

// Replace says that the next bytes of the page, which are before, become after. Either may be empty.
func (d *Delta) Replace(before, after []byte) {
	if string(before) == string(after) {
		d.kept += len(before)
		return
	}
	head, tail, shorter := 0, 0, min(len(before), len(after))
	for head < shorter && before[head] == after[head] {
		head++
	}
	for head+tail < shorter && before[len(before)-1-tail] == after[len(after)-1-tail] {
		tail++
	}
	d.edits = appendNumbers(d.edits, d.kept+head, len(before)-head-tail, len(after)-head-tail)
	d.edits, d.kept = append(d.edits, after[head:len(after)-tail]...), tail
}

// Reset empties the delta, and keeps its room.
func (d *Delta) Reset() { d.edits, d.kept = d.edits[:0], 0 }

// appendEdited appends what some edits make of a page, and reports whether they fit it.
func appendEdited(out, page, edits []byte) ([]byte, bool) {
	source, script := parser{rest: page}, parser{rest: edits}
	for len(script.rest) > 0 {
		out = append(out, source.take(script.number())...)
		source.take(script.number())
		out = append(out, script.take(script.number())...)
	}
	return append(out, source.rest...), !source.failed && !script.failed
}

func appendNumbers(out []byte, numbers ...int) []byte {
	for _, number := range numbers {
		out = binary.AppendUvarint(out, uint64(number))
	}
	return out
}

// A parser reads numbers and bytes. Once it has failed, it has nothing left and gives zeros.
type parser struct {
	rest   []byte
	failed bool
}

func (p *parser) fail() { p.rest, p.failed = nil, true }

func (p *parser) number() int {
	number, width := binary.Uvarint(p.rest)
	if width <= 0 || number > maxFileBytes {
		p.fail()
		return 0
	}
	p.rest = p.rest[width:]
	return int(number)
}

func (p *parser) take(size int) (taken []byte) {
	if size > len(p.rest) {
		p.fail()
		return nil
	}
	taken, p.rest = p.rest[:size], p.rest[size:]
	return taken
}
