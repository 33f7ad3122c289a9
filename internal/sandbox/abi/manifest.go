package abi

import "harbor/app/schema"

// A Manifest is what a module says of itself, in JSON, when its entry Describe is called.
type Manifest struct {
	Name       string         `json:"name"`
	Version    uint32         `json:"version"`
	Operations []Operation    `json:"operations"`
	Queries    []schema.Query `json:"queries"`
	// Hooks has the entries from EveryBlock on that the application sets.
	Hooks []Entry `json:"hooks"`
}

// An Operation is an operation's description and its marks.
type Operation struct {
	schema.Operation
	Rules uint32 `json:"rules"`
	// FreesSince is the version from which it frees funds, or 0 if it never does.
	FreesSince uint32 `json:"frees_since"`
	IsVital    bool   `json:"vital"`
	Spends     bool   `json:"spends"`
}
