package schema

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// CheckDistinct refuses JSON in which an object has two names that fold makes the same.
func CheckDistinct(text []byte, fold func(name string) string) error {
	// A level is an open object, or an open list if it has no names.
	type level struct {
		names      map[string]bool
		awaitsName bool
	}
	decoder, open := json.NewDecoder(bytes.NewReader(text)), []level{{}}
	decoder.UseNumber()
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		inner := &open[len(open)-1]
		if name, isText := token.(string); isText && inner.awaitsName {
			folded := fold(name)
			if inner.names[folded] {
				return fmt.Errorf("the field %.40q appears twice", name)
			}
			inner.names[folded], inner.awaitsName = true, false
			continue
		}
		inner.awaitsName = inner.names != nil
		switch token {
		case json.Delim('{'):
			open = append(open, level{map[string]bool{}, true})
		case json.Delim('['):
			open = append(open, level{})
		case json.Delim('}'), json.Delim(']'):
			open = open[:len(open)-1]
		}
	}
}
