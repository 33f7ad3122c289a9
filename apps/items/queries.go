package items

import (
	"harbor/app"
	"harbor/chain"
)

// PageSize is the most items in one answer of List.
const PageSize = 200

// A ListRequest asks for an owner's items whose ids are From or more.
type ListRequest struct {
	Owner chain.Address `json:"owner"`
	From  ID            `json:"from,omitempty"`
}

// A Page is some of an owner's items, in order of id.
type Page struct {
	Items []Item `json:"items"`
	// Next is the From of the following page, or 0 after the last.
	Next ID `json:"next,omitempty"`
}

// Show returns one item, or ErrNoItem.
var Show = app.NewQuery("item", func(v *app.View, choice Choice) (Item, error) { return find(v, choice.Item) })

// List returns an owner's items, a page at a time.
var List = app.NewQuery("items", func(v *app.View, r ListRequest) (Page, error) {
	page := Page{Items: []Item{}}
	for held := range holdings.Within(v, holding{r.Owner, r.From}, 1) {
		if len(page.Items) == PageSize {
			page.Next = held.Item
			break
		}
		item, err := find(v, held.Item)
		if err != nil {
			return Page{}, err
		}
		page.Items = append(page.Items, item)
	}
	return page, nil
})
