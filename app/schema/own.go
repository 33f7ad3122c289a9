package schema

import (
	"strings"

	"harbor/chain"
)

// wrapperField holds a value as its type's parts, where the type's own code could misread those.
const wrapperField = "encoded"

func (t *Type) hasWrapper() bool {
	return t.Custom && len(t.Fields) == 1 && t.Fields[0].Name == wrapperField
}

// wraps reports whether a value is given in the type's wrapper.
func (t *Type) wraps(value any) bool {
	given, _ := value.(map[string]any)
	for name := range given {
		if t.hasWrapper() && strings.EqualFold(name, wrapperField) {
			return true
		}
	}
	return false
}

// mayReadItself reports whether a value may go to the type's own code. Without a wrapper, that code takes only text.
func (t *Type) mayReadItself(value any) bool {
	_, isText := value.(string)
	return t.Kind == Any || t.hasWrapper() || t.Custom && isText
}

// EncodeWith is Encode for a program that has the type's own code, which read runs. That code knows nothing of
// wrappers, so a text with one is encoded as it would be without the code. What the code would drop is refused.
func (t Type) EncodeWith(text []byte, read func(text []byte) (body []byte, _ error)) ([]byte, error) {
	whole, err := parse(text)
	if err != nil {
		return nil, err
	}
	checker, plain := newChecker(), new(encoder)
	refused := checker.write(&t, whole, "")
	if err := plain.write(&t, whole, ""); checker.unwrapped || plain.unwrapped {
		return plain.out, err
	}
	if refused != nil {
		return nil, refused
	}
	body, err := read(text)
	if err != nil {
		return nil, err
	}
	if len(body) > chain.MaxTxBytes {
		return nil, errTooLarge
	}
	return body, (&probe{text: text, body: body, read: read, unchecked: checker.unchecked}).run()
}
