package schema

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"

	"harbor/chain"
)

// Decode is the reverse of Encode. It gives only JSON that encodes to the very same body.
func (t Type) Decode(body []byte) (json.RawMessage, error) {
	d := decoder{rest: body}
	text, err := json.Marshal(d.read(&t))
	if err == nil {
		if again, err := t.Encode(text); err == nil && bytes.Equal(again, body) {
			return text, nil
		}
	}
	return nil, errors.New("the operation's body is not of its form")
}

// A decoder checks nothing, since Decode encodes its result again. Past the end it reads zeros, as added fields need.
type decoder struct {
	rest   []byte
	values int
}

func (d *decoder) take(count int) []byte {
	taken := make([]byte, count)
	d.rest, d.values = d.rest[copy(taken, d.rest):], d.values+count
	return taken
}

func (d *decoder) number() uint64 {
	n, size := binary.Uvarint(d.rest)
	d.rest = d.rest[max(size, 0):]
	return n
}

func (d *decoder) length(t *Type) int {
	if t.Kind == Array || t.Length > 0 {
		return min(max(t.Length, 0), chain.MaxTxBytes)
	}
	return int(min(d.number(), chain.MaxTxBytes))
}

func (d *decoder) read(t *Type) any {
	if d.values++; t == nil || d.values > mostValues {
		return nil
	}
	switch t.Kind {
	case Struct:
		fields := map[string]any{}
		for _, field := range t.Fields {
			fields[field.Name] = d.read(&field.Type)
		}
		return fields
	case List, Array:
		items := []any{}
		for range d.length(t) {
			items = append(items, d.read(t.Element))
		}
		return items
	case Map:
		entries := map[string]any{}
		for range d.length(t) {
			name, _ := d.read(&Type{Kind: String}).(string)
			entries[name] = d.read(t.Element)
		}
		return entries
	case Optional:
		if d.take(1)[0] == 0 {
			return nil
		}
		return d.read(t.Element)
	default:
		return d.readScalar(t)
	}
}

func (d *decoder) readScalar(t *Type) any {
	switch t.Kind {
	case Bool:
		return d.take(1)[0] == 1
	case Uint8:
		return d.take(1)[0]
	case String:
		return string(d.take(d.length(t)))
	case Hex:
		return hex.EncodeToString(d.take(d.length(t)))
	case Base64:
		return base64.StdEncoding.EncodeToString(d.take(d.length(t)))
	case Address:
		return chain.Address(d.take(len(chain.Address{})))
	case Time:
		return chain.Time(d.number())
	case Duration:
		return chain.Duration(d.number())
	case Percent:
		return chain.Fraction(d.number())
	default:
		return d.number()
	}
}
