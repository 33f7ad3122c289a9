package schema

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A span is where a value is within some JSON. A field's also has its name, and where that is.
type span struct {
	start, end         int
	name               string
	nameStart, nameEnd int
	inner              []span
}

// scan reads the next value of a text that is known to be JSON.
func scan(decoder *json.Decoder, text []byte) (s span) {
	next := func() int { return len(text) - len(bytes.TrimLeft(text[decoder.InputOffset():], " \t\r\n,:")) }
	s.start = next()
	if opening, _ := decoder.Token(); opening == json.Delim('{') || opening == json.Delim('[') {
		for decoder.More() {
			var name json.Token
			nameStart := next()
			if opening == json.Delim('{') {
				name, _ = decoder.Token()
			}
			nameEnd := int(decoder.InputOffset())
			inner := scan(decoder, text)
			inner.name, _ = name.(string)
			inner.nameStart, inner.nameEnd = nameStart, nameEnd
			s.inner = append(s.inner, inner)
		}
		_, _ = decoder.Token()
	}
	s.end = int(decoder.InputOffset())
	return s
}

// A probe finds what a type's own code drops from a text, by changing one piece at a time. Package json cannot say so:
// its check for unknown fields does not reach into an UnmarshalJSON, and it fits any list to an array.
// The rest of the text stays byte for byte, since the code may go by its order.
type probe struct {
	text, body []byte
	read       func(text []byte) (body []byte, _ error)
	// unchecked has the paths of the values that such code reads.
	unchecked map[string]bool
}

func (p *probe) run() error {
	decoder := json.NewDecoder(bytes.NewReader(p.text))
	decoder.UseNumber()
	return p.check(scan(decoder, p.text), "", false)
}

func (p *probe) check(s span, path string, isOwn bool) error {
	isOwn = isOwn || p.unchecked[path]
	isList := p.text[s.start] == '['
	if isOwn && isList && p.isShort(s) {
		return at(path, fmt.Errorf("it has %d elements, and the application takes more", len(s.inner)))
	}
	for i, inner := range s.inner {
		innerPath, isRead := path+"."+inner.name, func() bool { return p.readsField(inner, s) }
		if isList {
			innerPath, isRead = fmt.Sprintf("%s[%d]", path, i), func() bool { return p.readsItem(inner) }
		}
		if isOwn && !isRead() {
			return at(innerPath, errors.New("the application does not read it"))
		}
		if err := p.check(inner, innerPath, isOwn); err != nil {
			return err
		}
	}
	return nil
}

type effect int

const (
	sameBody effect = iota
	otherBody
	refusal
)

func (p *probe) readWith(start, end int, piece string) ([]byte, error) {
	return p.read(slices.Concat(p.text[:start], []byte(piece), p.text[end:]))
}

func (p *probe) effectOf(start, end int, piece string) effect {
	switch body, err := p.readWith(start, end, piece); {
	case err != nil:
		return refusal
	case bytes.Equal(body, p.body):
		return sameBody
	}
	return otherBody
}

// standIns are of every sort that JSON has.
var standIns = []string{"true", "false", "1", "2", `"a"`, `"b"`, "[]", "{}"}

func (p *probe) readsItem(item span) bool {
	return slices.ContainsFunc(standIns, func(other string) bool { return p.effectOf(item.start, item.end, other) != sameBody })
}

// readsField reports whether a field's value changes the body, or its name is treated unlike one that no code knows.
// A refusal alone proves nothing, since a map of numbers refuses text under any name.
func (p *probe) readsField(field, object span) bool {
	// Package json judges both of two names that differ in their capitals, and keeps the last.
	hasTwin := slices.ContainsFunc(object.inner, func(other span) bool {
		return other.start != field.start && strings.EqualFold(other.name, field.name)
	})
	unknownName := string(p.text[field.nameStart:field.nameEnd-1]) + `?":`
	if p.effectOf(field.nameStart, field.start, unknownName) != sameBody {
		return true
	}
	return slices.ContainsFunc(standIns, func(other string) bool {
		named := p.effectOf(field.start, field.end, other)
		return named == otherBody || !hasTwin && named != p.effectOf(field.nameStart, field.end, unknownName+other)
	})
}

// mostFiller bounds the bytes of the items that isShort adds to a list.
const mostFiller = 1 << 20

// isShort reports whether a list leaves places of an array empty: the code heeds one more item, but none far beyond.
func (p *probe) isShort(list span) bool {
	end, comma := list.end-1, strings.Repeat(",", min(len(list.inner), 1))
	if p.effectOf(end, end, comma+"true") == sameBody {
		return false
	}
	isFilledBy := func(item string) bool {
		// Each place takes a byte of the body at least.
		filler := comma + strings.Repeat(item+",", min(len(p.body), mostFiller/len(item)))
		with, err := p.readWith(end, end, filler+"true")
		if err != nil {
			return false
		}
		without, err := p.readWith(end, end, filler+"null")
		return err == nil && bytes.Equal(with, without)
	}
	if len(list.inner) == 0 {
		return isFilledBy("null")
	}
	// The items' own code may refuse null, but it has taken the last item.
	last := list.inner[len(list.inner)-1]
	return isFilledBy("null") || isFilledBy(string(p.text[last.start:last.end]))
}
