package schema_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app/schema"
	"harbor/apps/items"
)

func TestTypesReadAlikeOnlyIfEachFieldKeepsItsNameAndPlace(t *testing.T) {
	type extended struct {
		Item, Price uint64
		Until       uint64 `codec:"added"`
	}
	type inCents struct {
		Item  uint64
		Price cents
	}
	offer := schema.OfArguments[items.Offer]()
	for _, c := range []struct {
		other   schema.Type
		isAlike bool
	}{
		{schema.OfArguments[struct{ Item, Price uint64 }](), true},
		{schema.OfArguments[extended](), true},
		{schema.OfArguments[struct{ Price, Item uint64 }](), false},
		{schema.OfArguments[struct{ Item, Price, Count uint64 }](), false},
		{schema.OfArguments[struct{ Item, Price uint8 }](), false},
		{schema.OfArguments[inCents](), false},
		{schema.OfArguments[*items.Offer](), false},
	} {
		require.Equal(t, c.isAlike, offer.ReadsLike(c.other), c.other)
		require.Equal(t, c.isAlike, c.other.ReadsLike(offer), c.other)
	}
}
