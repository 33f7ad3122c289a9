// Package guestbook is a builder's application, as written for release 0.3.0. That release ran it in
// ../unfinished/0.3.0.tar.gz. If this file must change to compile, builders need an upgrade step.
package guestbook

import (
	"harbor/app"
	"harbor/apps/payments"
	"harbor/chain"
)

// Application lists all that the ledger can do.
var Application = &app.Application{
	Name:       "guestbook",
	Version:    1,
	Operations: []app.AnyOperation{payments.Pay, Sign},
	Queries:    []app.AnyQuery{Author},
}

var authors = app.NewMap[string, chain.Address]("authors")

// An Entry is what a guest writes.
type Entry struct {
	Text string `json:"text" max:"64"`
}

// Sign adds an entry.
var Sign = app.NewOperation("sign", func(c *app.Context, e Entry) error {
	authors.Set(c, e.Text, c.Sender)
	c.Emit(chain.Event{Kind: "signed", From: c.Sender, Subject: e.Text})
	return nil
})

// Author says who last wrote a text.
var Author = app.NewQuery("author", func(v *app.View, text string) (chain.Address, error) {
	author, _ := authors.Get(v, text)
	return author, nil
})
