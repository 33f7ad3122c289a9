package app

import (
	"encoding/json"

	"harbor/app/schema"
)

// AnyQuery is a Query of any types.
type AnyQuery interface {
	Name() string
	// AnswerJSON runs the query on a request in JSON, and answers in JSON.
	AnswerJSON(view *View, request []byte) ([]byte, error)
	// Describe gives the forms of the request and the answer, for programs that lack the query's code.
	Describe() schema.Query
}

// A Query reads state. A node sends a proof of all that the query read, and a client runs the same
// function over that proof, so every answer is verified without more code.
type Query[Request, Answer any] struct {
	home
	name   string
	answer func(*View, Request) (Answer, error)
}

// NewQuery declares a query. Its request and its answer travel as JSON.
func NewQuery[Request, Answer any](name string, answer func(*View, Request) (Answer, error)) *Query[Request, Answer] {
	mustBeName(name)
	return &Query[Request, Answer]{declareHandler(name), name, answer}
}

// Name returns the query's name.
func (q *Query[Request, Answer]) Name() string { return q.name }

// Answer runs the query. A panic comes back as an error.
func (q *Query[Request, Answer]) Answer(view *View, request Request) (_ Answer, err error) {
	defer recoverInto(&err)
	return q.answer(view, request)
}

// AnswerJSON implements AnyQuery.
func (q *Query[Request, Answer]) AnswerJSON(view *View, text []byte) (_ []byte, err error) {
	defer recoverInto(&err)
	request, err := decodeJSON[Request](text)
	if err != nil {
		return nil, err
	}
	answer, err := q.Answer(view, request)
	if err != nil {
		return nil, err
	}
	return json.Marshal(answer)
}
