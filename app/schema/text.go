package schema

import (
	"encoding"
	"encoding/base64"
	"encoding/hex"
	"fmt"

	"harbor/chain"
	"harbor/codec"
)

// readers turn the kinds that JSON holds as text into bytes.
var readers = map[Kind]func(string) ([]byte, error){
	String: func(text string) ([]byte, error) { return []byte(text), nil }, Hex: hex.DecodeString, Base64: base64.StdEncoding.DecodeString,
	Address: encodeText[chain.Address], Time: encodeText[chain.Time], Duration: encodeText[chain.Duration], Percent: encodeText[chain.Fraction],
}

func encodeText[T any, P interface {
	*T
	encoding.TextUnmarshaler
}](text string) ([]byte, error) {
	value := new(T)
	err := P(value).UnmarshalText([]byte(text))
	return codec.Encode(value), err
}

func (e *encoder) writeText(t *Type, value any) error {
	text, isText := value.(string)
	switch {
	case readers[t.Kind] == nil:
		return fmt.Errorf("this program knows no type %.32q; use a newer one", t.Kind)
	case !isText:
		return mismatch(value, fmt.Sprintf("text in quotes (%s)", t.Kind))
	}
	raw, err := readers[t.Kind](text)
	if err == nil && (t.Kind == String || t.Kind == Hex || t.Kind == Base64) {
		err = e.writeLength(t, len(raw), "bytes")
	}
	e.out = append(e.out, raw...)
	return err
}
