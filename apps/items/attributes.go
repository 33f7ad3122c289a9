package items

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
)

// The limits of an item's attributes.
const (
	MaxAttributes     = 16
	MaxAttributeName  = 32
	MaxAttributeValue = 128
)

// An Attribute is one named trait of an item, such as rarity=epic.
type Attribute struct{ Name, Value string }

// Attributes are in order of name, without repeats. In JSON they are an object of strings.
type Attributes []Attribute

// AttributesOf puts traits in order.
func AttributesOf(traits map[string]string) Attributes {
	var all Attributes
	for _, name := range slices.Sorted(maps.Keys(traits)) {
		all = append(all, Attribute{name, traits[name]})
	}
	return all
}

func (all Attributes) check() error {
	if len(all) > MaxAttributes {
		return fmt.Errorf("an item has at most %d attributes, not %d", MaxAttributes, len(all))
	}
	for i, attribute := range all {
		switch {
		case attribute.Name == "" || len(attribute.Name) > MaxAttributeName:
			return fmt.Errorf("attribute name %.40q must have 1 to %d bytes", attribute.Name, MaxAttributeName)
		case len(attribute.Value) > MaxAttributeValue:
			return fmt.Errorf("the value of attribute %q is over %d bytes", attribute.Name, MaxAttributeValue)
		case i > 0 && all[i-1].Name >= attribute.Name:
			return fmt.Errorf("attribute %q is repeated or out of order", attribute.Name)
		}
	}
	return nil
}

// MarshalJSON writes the attributes as an object.
func (all Attributes) MarshalJSON() ([]byte, error) {
	traits := make(map[string]string, len(all))
	for _, attribute := range all {
		traits[attribute.Name] = attribute.Value
	}
	return json.Marshal(traits)
}

// UnmarshalJSON reads an object of strings.
func (all *Attributes) UnmarshalJSON(text []byte) error {
	var traits map[string]string
	err := json.Unmarshal(text, &traits)
	*all = AttributesOf(traits)
	return err
}
